"""A gateway whose data directory and generation file are from before its cluster grew must not acknowledge writes alone.

Trigger: its two peers are paused while it starts. With --control they keep running.
"""
import glob
import shutil
import signal
import time

from harness import log_message, require_result, run_script, wait_until


def find_generation_file(environment):
    return next(path for path in glob.glob(environment.get_path("**", "generation"), recursive=True) if "/gateway-1/" in path)


def copy_disk(environment):
    environment.stop_node("gateway-1", signal.SIGTERM)
    shutil.copytree(environment.nodes["gateway-1"]["data_dir"], environment.get_path("old-disk"))
    shutil.copy(find_generation_file(environment), environment.get_path("old-generation"))
    environment.start_node("gateway-1")
    require_result(wait_until(lambda: environment.get_leader("gateway-1", 0), 30), "the control group has no leader")


def run_scenario(environment, is_control):
    environment.start_deployment(1)
    require_result(wait_until(lambda: environment.get_leader("gateway-1", 1), 30), "shard 1 has no leader")
    time.sleep(1)
    copy_disk(environment)
    environment.add_gateway("gateway-2")
    environment.add_gateway("gateway-3")
    environment.wait_until_replicated()
    engineer, acknowledged = environment.engineer, {}

    def send_command(gateway, label):
        status, body = engineer.send_stream(gateway, "sat-001", 7, label.encode(), label=label)
        if status == 200:
            acknowledged[label] = body["stream_id"]

    for index in range(20):
        send_command("gateway-2", f"before-{index}")
    require_result(len(acknowledged) == 20, "an upload to the healthy cluster failed")
    environment.stop_node("gateway-1")
    data_directory = environment.nodes["gateway-1"]["data_dir"]
    shutil.rmtree(data_directory)
    shutil.copytree(environment.get_path("old-disk"), data_directory)
    shutil.copy(environment.get_path("old-generation"), find_generation_file(environment))
    time.sleep(15)
    for name in environment.gateways[1:]:
        environment.signal_node(name, signal.SIGCONT if is_control else signal.SIGSTOP)
    environment.start_node("gateway-1")
    for index in range(500):
        send_command("gateway-1", f"after-{index}")
        time.sleep(0.01)
    for name in environment.gateways[1:]:
        environment.signal_node(name, signal.SIGCONT)
    time.sleep(15)
    log_message("running:", {name: environment.is_running(name) for name in environment.gateways}, "leader:", environment.get_leader("gateway-2", 1))
    status, body = engineer.call("gateway-2", "GET", "streams?limit=1000", timeout_s=40)
    require_result(status == 200, f"cannot list the streams: {body}")
    held = {stream["label"] for stream in body["streams"] if stream["saved_bytes"] > 0}
    lost = [label for label in acknowledged if label not in held]
    repeated_id_count = len(acknowledged) - len(set(acknowledged.values()))
    return lost, (f"{len(lost)} of {len(acknowledged)} acknowledged streams no longer exist, {sum(label.startswith('before') for label in lost)} of them "
                  f"saved before the fault; {repeated_id_count} stream IDs were issued twice")


run_script(run_scenario)
