"""A change without effect creates no version, and `plan rollback` restores the previous plan (O24).

Trigger: the same file is applied twice, and some old contact passes the age of one hour in between.
"""
from linkcluster import *


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 5000, 5300, 2000000, 50000000), ("gs-02", "sat-001", 9000, 9300, 2000000, 50000000)]) as cluster:
        now = cluster.get_time()
        old_end = now - (1800 if is_control else 3600 - 5)
        history = [("gs-01", "sat-001", old_end - 300, old_end, 2000000, 50000000, "ended")]
        correct = history + [("gs-01", "sat-001", 5000, 5300, 2000000, 50000000, "next")]
        mistaken = history + [("gs-02", "sat-001", 8600, 8900, 2000000, 50000000, "next")]
        print(cluster.apply_plan(correct))
        first = cluster.apply_plan(mistaken, "--comment", "mistake")
        time.sleep(7)
        second = cluster.apply_plan(mistaken, "--comment", "repeat")
        exit_code, rollback = cluster.run_command("plan", "rollback")
        print(first, second, rollback, cluster.run_command("plan", "history")[1], sep="")
        station = next(row["station"] for row in json.loads(cluster.run_command("plan", "show", "--json")[1])["contacts"] if row["id"] == "next")
        return station != "gs-01", "apply: %r; repeat: %r; rollback (exit %d): %r; the next pass is at %s, expected gs-01" % (
            first.splitlines()[0], second.splitlines()[0], exit_code, rollback.strip(), station)


run_script(check_promise)
