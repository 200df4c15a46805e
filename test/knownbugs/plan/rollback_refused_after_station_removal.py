"""A rollback always reaches the previous version (O24). Trigger: a station whose last contact ended within the hour was removed before the change."""
from linkcluster import *

RATES = (2000000, 50000000)


def check_promise(is_control):
    with Cluster([("gs-02", "sat-001", 0, 3, *RATES), ("gs-01", "sat-001", 3000, 3300, *RATES)]) as cluster:
        cluster.sleep_until(5)
        if not is_control and cluster.run_command("fleet", "station", "remove", "gs-02")[0] != 0:
            raise SetupError("fleet station remove failed")
        cluster.apply_plan([("gs-01", "sat-001", 6600, 6900, *RATES)])
        exit_code, output = cluster.run_command("plan", "rollback")
        return exit_code != 0, f"plan rollback exits {exit_code}: {output.strip()}"


run_script(check_promise)
