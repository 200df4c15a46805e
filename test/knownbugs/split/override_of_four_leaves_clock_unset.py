"""An override that elects a control leader from two of four voters must resume the shards that have a majority (O10).

Trigger: `add-gateway gateway-5` places the control group on four gateways, and gateway-5 never starts.
gateway-1 and gateway-2 are lost. gateway-3 and gateway-4 restart on intact disks, and both are overridden.
The control restarts gateway-2 too.
"""
from override_steps import *


def run(d):
    d.start_cluster(gateway_count=4, spacecraft_count=2)
    d.run_command("cluster", "add-gateway", "gateway-5", "127.0.0.15")
    require(wait_until(lambda: len(d.get_json("status")["groups"][0]["replicas"]) == 4, 20), "the control group did not grow")
    time.sleep(3)
    d.stop_processes(*d.gateways)
    for name in d.gateways[1 if IS_CONTROL else 2:]:
        d.start_node(name)
    time.sleep(4)
    for name in d.gateways[2:]:
        d.run_command("cluster", "override-recovery", name)
    result = d.run_command("send", "sat-2:7000", profile="alice.laptop", stdin=b"command", check=False, timeout_s=20)
    status = d.get_json("status")
    codes = sorted({problem["code"] for problem in status["problems"]})
    return result.returncode != 0, f"send to shard 2: {result.text}; control leader {status['groups'][0].get('leader')}; problems {codes}"


run_scenario(run)
