"""O6, O9: a shard that is moved before its first leader never starts.

One of four gateways does not come up at the first start. Default: dead_gateway_timeout_s (10 s) passes, and it starts after 40 s.
--remove: the operator runs `remove-gateway` on it. --drain: the operator drains it, and it starts 5 s later. --override: `override-recovery` runs first.
--control: it has run for a while first.
"""
from deployment import *


def run(d):
    is_manual = "--remove" in sys.argv or "--drain" in sys.argv
    d.initialize(gateway_count=4, spacecraft_count=4, dead_gateway_timeout_s=600 if is_manual else 10)
    for name in d.gateways:
        d.install_node(name)
    for name in d.gateways[:4 if IS_CONTROL else 3]:
        d.start_node(name)
    require(wait_until(lambda: d.call_api("POST", "/v1/fleet/customers", {"name": "second"})[0] // 100 == 2, 40), "the control group did not start")
    if IS_CONTROL:
        require(d.wait_for_access(), "the cluster did not start")
        time.sleep(3)
        d.stop_processes("gateway-4")
    if "--override" in sys.argv:
        time.sleep(5)
        for name in d.gateways[:3]:
            log(d.run_command("cluster", "override-recovery", name, check=False).text)
            time.sleep(3)
    if "--remove" in sys.argv:
        log(d.run_command("cluster", "remove-gateway", "gateway-4", check=False, timeout_s=100).text)
    else:
        if "--drain" in sys.argv:
            log(d.run_command("cluster", "drain", "gateway-4", check=False, timeout_s=20).text)
        time.sleep(5 if is_manual else 40)
        d.start_node("gateway-4")
    blocked = list(d.spacecraft)

    def open_streams():
        blocked[:] = [name for name in blocked if d.call_api("POST", "/v1/streams", {"target": name, "port": 7}, profile="alice.laptop")[0] != 200]
        return not blocked

    wait_until(open_streams, 90, 1)
    log(d.run_command("status", check=False).text, d.run_command("cluster", "show", check=False).text)
    return bool(blocked), "spacecraft that accept no stream after 90 s: %s of 4; status: %s" % (blocked, sorted({problem["code"] for problem in d.list_problems()}))


run_scenario(run)
