"""After a restore, one station that never starts keeps access suspended for every user and every other station.

--control keeps both stations running.
"""
from deployment import *


def run(d):
    d.start_cluster(station_count=2)
    d.run_command("cluster", "backup", "backup.json")
    if not IS_CONTROL:
        d.stop_processes("gs-2")
    d.restore_backup("backup.json")
    has_access = d.wait_for_access()
    return not has_access, "access resumed within 40 s: %s; problems: %s" % (bool(has_access), [problem["code"] for problem in d.list_problems()])


run_scenario(run)
