"""A reboot of all gateways and of the station, with correct clocks, fails a command that no spacecraft process has seen.

A spacecraft without a counter crashes and restarts in a fade at the end of a pass, and the command is sent after that restart.
With --one-way, it restarts in a gap, and an uplink-only pass follows. The gateways then reboot. Expected: the command is delivered.
--control restarts the gateways without a reboot, and --counter gives the spacecraft a counter.
With --lost-counter, it has a counter, and loses the file in the crash. With --running-station, the station's clock confirms the time, and the bug does not show.
"""
import pathlib
import uuid

from netcluster import *


def restart_gateways(cluster, is_reboot):
    for name in cluster.gateways:
        cluster.signal_node(name, signal.SIGTERM)
    for name in cluster.gateways:
        cluster.processes[name].wait(60)
    if "--running-station" not in sys.argv:
        restart_node(cluster, "gs-01")
    with open(cluster.directory + "/boot_id", "w") as file:
        file.write(f"{uuid.uuid4()}\n")
    for name in cluster.gateways:
        if is_reboot:  # Only this process's private mount namespace has the new boot ID.
            script = f'mount --bind {cluster.directory}/boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
            cluster.commands[name] = ["unshare", "--mount", "sh", "-c", script, "sh", *cluster.commands[name]]
        cluster.start_node(name)
    require_result(wait_until(lambda: all(cluster.call_api("operator", "GET", "health", gateway=name)[0] == 200 for name in cluster.gateways), 40), "the gateways are not healthy")


def restart_spacecraft(cluster):
    cluster.stop_node("sat-001", signal.SIGKILL)
    if "--lost-counter" in sys.argv:
        paths = list(pathlib.Path(cluster.directory, "counters", "sat-001").iterdir())
        require_result(paths, "sat-001 has no counter file")
        for path in paths:
            path.unlink()
    cluster.start_node("sat-001")


def send_during_fade(cluster):
    undo_fade = cluster.partition_node("sat-001", ["radio-1"])
    restart_spacecraft(cluster)
    time.sleep(1)
    stream_id = send_stream(cluster, b"command")
    time.sleep(2)
    end_pass(cluster)
    undo_fade()
    return stream_id


def send_during_one_way_pass(cluster):
    end_pass(cluster)
    restart_spacecraft(cluster)
    time.sleep(1)
    cluster.apply_plan([("gs-01", "sat-001", time.time() + 1, time.time() + 6, 2_000_000, 0)])
    stream_id = send_stream(cluster, b"command")
    time.sleep(8)
    return stream_id


def reproduce_bug(is_control):
    with Cluster(station_count=1, has_counter="--counter" in sys.argv or "--lost-counter" in sys.argv) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        time.sleep(2)
        stream_id = send_during_one_way_pass(cluster) if "--one-way" in sys.argv else send_during_fade(cluster)
        restart_gateways(cluster, not is_control)
        time.sleep(2)
        start_pass(cluster)
        wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 10)
        stream = get_stream(cluster, stream_id)
        return stream["state"] != "delivered", f"{len(server.connections)} connections; {[stream.get(key) for key in ('state', 'reason', 'in_doubt_bytes')]}"


run_reproduction(reproduce_bug)
