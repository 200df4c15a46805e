"""`plan diff` lists the saved streams that would newly miss their deadline (O28).

sat-001: a command waits (`after`) for a stream that the change makes late.
sat-002: a command is queued behind an upload that lost its pass, and that expires before the command's pass.
The control applies no change, and shows that both commands then arrive.
"""
from linkcluster import *

RATES = (2000000, 50000000)


def check_promise(is_control):
    kept = [("gs-01", "sat-001", 36, 40, *RATES), ("gs-01", "sat-001", 3000, 3300, *RATES), ("gs-02", "sat-002", 3000, 3300, *RATES)]
    removed = [("gs-01", "sat-001", 22, 25, *RATES), ("gs-02", "sat-002", 22, 25, *RATES)]
    with Cluster([("gs-02", "sat-002", 6, 14, *RATES)] + removed + kept) as cluster:
        first = cluster.send_stream(build_request(1, 1000), lifetime_s=30)
        cluster.send_stream(build_request(2, 1000000), target="sat-002", lifetime_s=15)
        commands = {"dependent": cluster.send_stream(build_request(3, 1000), lifetime_s=600, after=first),
                    "behind_upload": cluster.send_stream(build_request(4, 100000), target="sat-002", lifetime_s=30)}
        cluster.apply_plan(removed + kept)
        path = cluster.directory + "/next.csv"
        with open(path, "w") as file:
            file.writelines(row for row in cluster.run_command("plan", "show")[1].splitlines(keepends=True) if cluster.format_time(22)[:19] not in row)
        print(cluster.run_command("plan", "diff", path)[1])
        listed = [late["stream"]["stream_id"] for late in json.loads(cluster.run_command("plan", "diff", path, "--json")[1]).get("late_streams") or []]
        if not is_control:
            cluster.run_command("plan", "apply", path)
        cluster.sleep_until(41)
        results = {name: {"is_listed": stream_id in listed, "state": cluster.get_stream(stream_id)["state"]} for name, stream_id in commands.items()}
        return any(not result["is_listed"] and result["state"] != "delivered" for result in results.values()), str(results)


run_script(check_promise)
