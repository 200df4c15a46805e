"""A station must return after the documented gateway replacements, or the operator must be told to run `write-config` (O4, O33).

Trigger: gs-1 is off while all three gateways are replaced, and is then installed again from the deployment directory. The control stops it afterwards.
"""
from deployment import *


def replace_gateway(d, old, new, host):
    command = d.start_process("replace", "cluster", "replace-gateway", old, new, host)
    require(wait_until(lambda: new + " has not started" in d.read_log("replace"), 30), d.read_log("replace"))
    d.install_node(new)
    d.start_node(new)
    require(command.wait(120) == 0, d.read_log("replace"))
    d.stop_processes(old)
    d.gateways = [name for name in d.gateways if name != old] + [new]


def run(d):
    d.start_cluster()
    if not IS_CONTROL:
        d.stop_processes("gs-1", signal_number=signal.SIGTERM)
    for number in (1, 2, 3):
        replace_gateway(d, f"gateway-{number}", "gateway-%s" % (number + 3), "127.0.0.%s" % (number + 13))
    d.stop_processes("gs-1", signal_number=signal.SIGTERM)
    d.install_node("gs-1")
    d.start_node("gs-1")
    is_reachable = wait_until(lambda: d.get_json("status")["stations"][0]["is_reachable"], 20)
    problems = [problem for problem in d.list_problems() if "gs-1" in problem["message"]]
    return not is_reachable and "write-config" not in str(problems) + d.read_log("replace"), f"reachable: {bool(is_reachable)}; {problems}"


run_scenario(run)
