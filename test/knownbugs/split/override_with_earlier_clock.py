"""A command that was saved after a second `override-recovery` must outlive the return of the first one's survivor.

Trigger: the first override continues from gateway-3, with clocks 1 h ahead. The second continues from gateway-1, which missed the first,
with correct clocks and a copy of the deployment directory from before the first. gateway-3 then returns with a correct clock.
The control keeps the deployment directory.
"""
from override_steps import *


def start_gateway(d, name, offset_s):
    path = d.get_path("etc", name, "config.json")
    with open(path) as file:
        config = json.load(file)
    d.write_file(path, json.dumps(config | {"simulation": {"wall_clock_offset_ns": offset_s * 10**9}}).encode())
    if os.path.exists(d.get_path("data", name, "time")):
        os.remove(d.get_path("data", name, "time"))  # A reboot invalidates it.
    d.start_node(name)


def override_from(d, survivor, offset_s):
    """Stops all gateways, and overrides on `survivor` and on a new machine for gateway-2."""
    d.stop_processes(*d.gateways)
    for directory in "data", "etc":
        shutil.rmtree(d.get_path(directory, "gateway-2"))
    d.run_command("cluster", "write-config", "gateway-2", "--offline")
    d.install_node("gateway-2")
    for name in survivor, "gateway-2":
        start_gateway(d, name, offset_s)
    time.sleep(8)
    for _ in range(3):
        for name in survivor, "gateway-2":
            log("override-recovery", name, d.run_command("cluster", "override-recovery", name, check=False).text)
        if wait_until(lambda: d.call_api("GET", "/v1/queues", host="127.0.0.12")[0] == 200, 15):
            return
    raise SetupError(f"the override from {survivor} did not resume the cluster: {d.list_problems()}")


def run(d):
    d.start_cluster()
    d.stop_processes("gs-1", signal_number=signal.SIGTERM)
    override_from(d, "gateway-3", 3600)
    if not IS_CONTROL:
        os.remove(d.get_path("deployment", "override.json"))  # An earlier copy lacks it.
    override_from(d, "gateway-1", 0)
    stream_ids = [send_command(d, b"command") for _ in range(5)]
    start_gateway(d, "gateway-3", 0)
    time.sleep(25)
    if any(problem["code"] == "restore_replaying" for problem in d.list_problems()):  # The stopped station cannot report.
        d.run_command("cluster", "stop-replay")
        d.run_command("cluster", "resume-access")
    states = [describe_stream(d, stream_id)["state"] for stream_id in stream_ids]
    return set(states) != {"queued"}, f"the 5 saved commands are {sorted(set(states))}"


run_scenario(run)
