"""Operator commands that are repeated, interrupted or given another node's name. Usage: command_cases.py --CASE [--control]"""
from deployment import *


def get_wireguard_key(d):
    status, body = d.call_api("GET", "/v1/fleet/gateways")
    require(status == 200, body)
    return body["public_key"]


def remove_station_as_gateway(d):
    """`remove-gateway` of a removed station's name must fail, as it does for any other name that was no gateway (O6, K1)."""
    d.start_cluster(station_count=2)
    key = get_wireguard_key(d)
    if not IS_CONTROL:
        d.run_command("fleet", "station", "remove", "gs-2")
    result = d.run_command("cluster", "remove-gateway", "gs-2", check=False, timeout_s=120)
    return get_wireguard_key(d) != key, result.text


def rotate_after_unfinished_rotation(d):
    """The documented rotation must replace the current key, or fail, after an earlier rotation was left at step 2 (O11)."""
    d.start_cluster()
    steps = [["rotate-wireguard-key"], ["install-keys"], ["rotate-wireguard-key", "--finish"], ["install-keys"]]
    first_outputs = [d.run_command("cluster", *step).text for step in steps[:4 if IS_CONTROL else 2]]
    key = get_wireguard_key(d)
    results = [d.run_command("cluster", *step, check=False) for step in steps]
    is_kept, is_same_output = get_wireguard_key(d) == key, results[0].text == first_outputs[0]
    return is_kept and is_same_output, f"exit codes {[result.returncode for result in results]}; key kept: {is_kept}; same output as a real rotation: {is_same_output}"


def override_during_rotation(d):
    """`override-recovery` must work from the current deployment directory if the failure precedes `install-keys` (O10)."""
    d.start_cluster()
    d.run_command("cluster", "safe-to-stop", "gateway-1", "--wait")
    if not IS_CONTROL:
        d.run_command("cluster", "rotate-link-key")
    d.stop_processes("gateway-1", "gateway-2")
    d.start_node("gateway-2")
    time.sleep(10)
    require({"recovery_blocked", "no_leader"} & {problem["code"] for problem in d.list_problems()}, "recovery is not blocked")
    result = d.run_command("cluster", "override-recovery", "gateway-2", check=False)
    is_resumed = wait_until(lambda: d.call_api("GET", "/v1/queues", host="127.0.0.13")[0] == 200, 15)
    return not is_resumed, result.text


def repeat_killed_addition(d):
    """An `add-spacecraft` that is killed while it writes the node's directory must be repeatable (O4, cli/deployment.go registerSpacecraft)."""
    d.start_cluster()
    arguments, path = ["cluster", "add-spacecraft", "sat-2", "--customer", "acme"], d.get_path("deployment", "nodes", "sat-2")
    command = d.start_process("command", *arguments)
    while not IS_CONTROL and not os.path.exists(path) and command.poll() is None:
        pass
    d.stop_processes("command")
    require(command.returncode != 0, "the command finished before SIGKILL")
    result = d.run_command(*arguments, check=False)
    return result.returncode != 0, result.text


CASES = {"--station-name": remove_station_as_gateway, "--unfinished-rotation": rotate_after_unfinished_rotation, "--override": override_during_rotation,
         "--killed-addition": repeat_killed_addition}
run_scenario(next(case for flag, case in CASES.items() if flag in sys.argv))
