"""`plan diff` marks each live pass that the file would cut (O28).

Trigger: the live booking keeps its ID, station and times, and is given to another spacecraft. The control changes its station.
"""
from linkcluster import *

RATES = (2000000, 50000000)


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 0, 300, *RATES), ("gs-02", "sat-002", 3000, 3300, *RATES)]) as cluster:
        cluster.sleep_until(3)
        path = cluster.directory + "/next.csv"
        with open(path, "w") as file:
            file.write(cluster.run_command("plan", "show")[1].replace("gs-01,sat-001", "gs-02,sat-001" if is_control else "gs-01,sat-002"))
        diff = cluster.run_command("plan", "diff", path)[1]
        print(diff, cluster.run_command("plan", "apply", path)[1])
        time.sleep(2)
        is_marked = "cuts a live pass" in diff
        return not is_marked, f"marked as cut: {is_marked}; after the change: {cluster.run_command('route', 'explain', 'sat-001')[1].splitlines()[0]}"


run_script(check_promise)
