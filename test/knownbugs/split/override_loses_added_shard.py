"""A command that a running gateway holds must outlive `override-recovery` (B1; docs/storage.md#when-recovery-blocks).

Trigger: in a cluster of four, shards and a spacecraft are added while gateway-3 is stopped. gateway-4 has the new spacecraft's command.
gateway-1 is then lost, gateway-2 restarts on an empty disk, and the override continues the control group from gateway-3.
With --unseen, gateway-4 is down during the override of the control group.
The control adds the shards and the spacecraft before gateway-3 stops.
"""
from override_steps import *


def add_shards_and_spacecraft(d):
    d.run_command("cluster", "add-spacecraft", "sat-12", "--customer", "acme")
    require(wait_until(lambda: len(d.get_json("status")["groups"]) == 6, 20), "no shards were added")
    for index in range(13, 17):
        d.run_command("cluster", "add-spacecraft", f"sat-{index}", "--customer", "acme")


def run(d):
    d.initialize(gateway_count=4, spacecraft_count=11, shard_count=1)
    for name in d.gateways + d.stations:
        d.install_node(name)
        d.start_node(name)
    require(d.wait_for_access(), "the cluster did not start")
    if IS_CONTROL:
        add_shards_and_spacecraft(d)
    stop_third_gateway(d)
    if not IS_CONTROL:
        add_shards_and_spacecraft(d)
    shards = [group["group"] for group in d.get_json("status")["groups"][2:] if "gateway-4" in group["replicas"]]
    stream_ids = [send_command(d, b"command", target=f"sat-{11 + shard}:7000") for shard in require(shards, "gateway-4 has no added shard")]
    time.sleep(3)
    if "--unseen" in sys.argv:
        d.stop_processes("gateway-1", "gateway-2", "gateway-4")
    try:
        override_recovery(d)
    except SetupError as error:  # gateway-4 may wait too.
        log(error)
    if "--unseen" in sys.argv:
        d.start_node("gateway-4")
        time.sleep(8)
    for name in "gateway-2", "gateway-3", "gateway-4":
        d.run_command("cluster", "override-recovery", name)
    time.sleep(15)
    require(d.call_api("GET", "/v1/queues", host="127.0.0.13")[0] == 200, "the override did not resume the cluster")
    log([problem["code"] for problem in d.list_problems()])
    states = [describe_stream(d, stream_id)["state"] for stream_id in stream_ids]
    return not set(states) <= {"queued", "active"}, f"the commands that gateway-4 has saved are {states}"


run_scenario(run)
