"""`plan diff` lists the saved streams that would newly miss their deadline (O28).

Trigger: the only other pass before the deadline is at a station that is down, and that the stream's own estimate omits (C27).
In the control that station runs, so the stream is rightly not listed.
"""
from linkcluster import *

RATES = (2000000, 50000000)


def check_promise(is_control):
    kept = [("gs-02", "sat-001", 45, 50, *RATES), ("gs-01", "sat-001", 3000, 3300, *RATES)]
    with Cluster([("gs-01", "sat-001", 35, 40, *RATES)] + kept) as cluster:
        if not is_control:
            cluster.kill_node("gs-02")
        stream_id = cluster.send_stream(build_request(1, 1000), lifetime_s=55)
        cluster.sleep_until(28)
        print(cluster.run_command("passes")[1])
        rows = cluster.run_command("plan", "show")[1].splitlines(keepends=True)
        path = cluster.directory + "/next.csv"
        with open(path, "w") as file:
            file.writelines(rows[:1] + rows[2:])
        print(cluster.run_command("plan", "diff", path)[1])
        late_count = len(json.loads(cluster.run_command("plan", "diff", path, "--json")[1]).get("late_streams") or [])
        estimate_before = cluster.parse_time(cluster.get_stream(stream_id)["estimated_delivery"])
        cluster.run_command("plan", "apply", path)
        time.sleep(1)
        estimate_after = cluster.parse_time(cluster.get_stream(stream_id)["estimated_delivery"])
        cluster.sleep_until(59)
        state = cluster.get_stream(stream_id)["state"]
        return late_count == 0 and state != "delivered", (
            f"plan diff listed {late_count} late streams; deadline at 55 s; estimate {estimate_before:.0f} s before the change, {estimate_after:.0f} s after it; state {state}")


run_script(check_promise)
