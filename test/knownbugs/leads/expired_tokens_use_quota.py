"""O17: expired tokens count against a customer's token quota. --control revokes them first."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        require_command(cluster, "operator", "fleet", "customer", "quota", "alpha", "--tokens", 4)
        for index in range(3):
            require_command(cluster, "operator", "fleet", "token", "add", f"job-{index}", "a1", "--lifetime", "2s")
        for token in require_api(cluster, "operator", "GET", "fleet")["tokens"]:
            if is_control and token["name"].startswith("job-"):
                require_command(cluster, "operator", "fleet", "token", "revoke", token["id"])
        time.sleep(5 if is_control else 75)
        code, _, errors = cluster.run_command("operator", "fleet", "token", "add", "job-3", "a1", "--lifetime", "2s")
        return code != 0, f"with 1 valid token and a quota of 4, token add exited {code}: {errors.strip()}"


run_reproduction(reproduce_bug)
