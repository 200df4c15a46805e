"""O6, O9: with six gateways, a shard that is moved before its first leader never starts.

gateway-4 does not come up at the first start, and the operator removes it. gateway-6 holds no control replica.
--control: gateway-4 has run for a while first.
"""
from deployment import *


def run(d):
    d.initialize(gateway_count=6, spacecraft_count=4)
    for name in d.gateways:
        d.install_node(name)
    for name in d.gateways:
        if name != "gateway-4" or IS_CONTROL:
            d.start_node(name)
    require(wait_until(lambda: d.call_api("POST", "/v1/fleet/customers", {"name": "second"})[0] // 100 == 2, 40), "the control group did not start")
    time.sleep(5)
    if IS_CONTROL:
        d.stop_processes("gateway-4")
    log(d.run_command("cluster", "drain", "gateway-4", check=False, timeout_s=20).text)
    list_leaderless = lambda: [group["group"] for group in d.call_api("GET", "/v1/status")[1]["groups"] if not group.get("leader")]
    wait_until(lambda: not list_leaderless(), 40, 1)
    return bool(list_leaderless()), "groups without a leader after 40 s: %s" % list_leaderless()


run_scenario(run)
