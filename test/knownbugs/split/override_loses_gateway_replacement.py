"""`override-recovery` must resume every group that has lost only one of its three gateways.

Trigger: in a cluster of four, `replace-gateway gateway-4 gateway-5` moves the replicas while gateway-3 is silent.
gateway-1 is then lost, gateway-2 restarts on an empty disk, and the override continues from gateway-3.
gateway-5 runs throughout, and has every commit of shards 2 to 4.
With --added-first, `add-gateway gateway-5` precedes the silence, so gateway-3's control log has four voters.
With --unseen, gateway-5 is down during the override, and gateway-2 has lost its generation file too.
Shard 2 then continues from gateway-3's old log, as any override may, so only shards 3 and 4 count.
With --old-directory, the deployment directory is a copy from before the replacement.
With --removed, gateway-4 must not be registered afterwards.
The control lets gateway-3 catch up before the loss.
"""
from override_steps import *


def run(d):
    d.start_cluster(gateway_count=4, spacecraft_count=4)
    if "--added-first" in sys.argv:
        d.run_command("cluster", "add-gateway", "gateway-5", "127.0.0.15")
        require(wait_until(lambda: len(d.get_json("status")["groups"][0]["replicas"]) == 4, 20), "the control group did not grow")
    d.run_command("cluster", "safe-to-stop", "gateway-3", "--wait")
    time.sleep(1)
    d.processes["gateway-3"].send_signal(signal.SIGSTOP)
    time.sleep(3)
    shutil.copytree(d.get_path("deployment"), d.get_path("old-deployment"))
    d.start_process("replace", "cluster", "replace-gateway", "gateway-4", "gateway-5", "127.0.0.15")
    require(wait_until(lambda: "has not started" in d.read_log("replace"), 30), "gateway-5 was not added")
    d.install_node("gateway-5")
    d.start_node("gateway-5")
    require(wait_until(lambda: "Removed gateway-4" in d.read_log("replace"), 35), "gateway-4 was not removed")
    d.stop_processes("replace", "gateway-4")
    stream_ids = [send_command(d, b"command", target=f"sat-{index}:7000") for index in (2, 3, 4)]
    if IS_CONTROL:
        d.processes["gateway-3"].send_signal(signal.SIGCONT)
        d.run_command("cluster", "safe-to-stop", "gateway-1", "--wait")
    time.sleep(2)
    if "--unseen" in sys.argv:
        d.stop_processes("gateway-1", "gateway-2", "gateway-5")
        shutil.rmtree(d.get_path("etc", "gateway-2"))
        stream_ids = stream_ids[1:]
    if "--old-directory" in sys.argv:
        shutil.rmtree(d.get_path("deployment"))
        os.rename(d.get_path("old-deployment"), d.get_path("deployment"))
    try:
        override_recovery(d)
    except SetupError as error:
        log(error)
    if "--unseen" in sys.argv:
        d.start_node("gateway-5")
        time.sleep(8)
        for name in "gateway-3", "gateway-2":
            log(d.run_command("cluster", "override-recovery", name, check=False).text)
    if "--removed" in sys.argv:
        wait_until(lambda: "gateway-4" not in str(d.get_json("status", check=False)["gateways"]), 25)
        names = [gateway["name"] for gateway in d.get_json("status", check=False)["gateways"]]
        return "gateway-4" in names, f"the gateways after the override are {names}"

    def list_missing_streams():
        options = {"profile": "alice.laptop", "host": "127.0.0.13", "timeout_s": 3}
        return [stream_id for stream_id in stream_ids if d.call_api("GET", "/v1/streams/" + stream_id, **options)[0] != 200]

    if wait_until(lambda: not list_missing_streams(), 15):
        return False, "the saved commands have outlived the override"
    for arguments in ("override-recovery", "gateway-5"), ("add-gateway", "gateway-5", "127.0.0.15"):
        log(*arguments, d.run_command("cluster", *arguments, check=False, timeout_s=10).text)
    is_resumed = wait_until(lambda: not list_missing_streams(), 15)
    problems = [problem["message"] for problem in d.list_problems() if problem["code"] == "no_leader"]
    return not is_resumed, f"streams {list_missing_streams()} are unavailable after the override: {problems}"


run_scenario(run)
