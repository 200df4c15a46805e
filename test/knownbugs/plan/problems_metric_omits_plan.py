"""The metric `passvpn_problems` has the problems of this gateway's `status` (O38). Trigger: the plan ends within 6 hours."""
from linkcluster import *


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 0, 90000 if is_control else 300, 2000000, 50000000)]) as cluster:
        cluster.kill_node("gs-01")
        time.sleep(4)
        codes = {problem["code"] for problem in cluster.call_api("GET", "/v1/status", role="operator")[1]["problems"]}
        lines = cluster.call_api("GET", "/metrics", role="operator")[1].decode().splitlines()
        metric_codes = {line.split('"')[1] for line in lines if line.startswith("passvpn_problems{") and not line.endswith(" 0")}
        return codes != metric_codes, f"status has {sorted(codes)}, passvpn_problems has {sorted(metric_codes)}"


run_script(check_promise)
