"""With an outdated counter and an old disk, a spacecraft runs a command twice.

A command waits on board for a closed port, and runs in the gap. The spacecraft then starts on a copy of its disk and counter from before that. --control keeps the current counter.
--empty-disk: the disk is empty instead of old, and the counter is from before the command was sent, in an uplink-only pass.
--counter-fault: nobody restores the counter. Its device is absent for one boot, in which the command runs, and is back, unchanged, at the next start.
"""
from netcluster import *


def reproduce_bug(is_control):
    is_empty, has_fault = "--empty-disk" in sys.argv, "--counter-fault" in sys.argv
    with Cluster(station_count=1, spacecraft_settings={"restart_window_ms": 15000}) as cluster:
        disk, counter = cluster.directory + "/data/sat-001", cluster.directory + "/counters/sat-001"
        start_pass(cluster)
        if is_empty:
            shutil.copytree(counter, counter + ".old")
            os.mkdir(disk + ".old")
            end_pass(cluster)
            cluster.apply_plan([("gs-01", "sat-001", time.time(), time.time() + 600, 2_000_000, 0)])
        stream_id = send_stream(cluster, b"fire thruster\n", is_unattended=True)
        time.sleep(3)
        if not has_fault:
            end_pass(cluster)
        cluster.stop_node("sat-001")
        for path in [] if is_empty else [disk, counter]:
            shutil.copytree(path, path + ".old")
        if has_fault and not is_control:
            os.rename(counter, counter + ".absent")
            os.symlink("missing/directory", counter)
        cluster.start_node("sat-001")
        if has_fault:
            time.sleep(3)
            if cluster.processes["sat-001"].poll() is not None:
                cluster.start_node("sat-001")
            time.sleep(3)
            stream_id = send_stream(cluster, b"open valve\n", is_unattended=True)
            time.sleep(3)
            end_pass(cluster)
        server = RecordingServer(cluster, "sat-001", 9000, b"ok\n")
        list_runs = lambda: [entry["data"] for entry in server.connections if entry["data"]]
        require_result(wait_until(list_runs, 60), "the command did not run in the gap")
        time.sleep(2)
        cluster.stop_node("sat-001")
        for path in [disk] + ([] if is_control or has_fault else [counter]):
            shutil.rmtree(path)
            os.rename(path + ".old", path)
        if has_fault and not is_control:
            os.remove(counter)
            os.rename(counter + ".absent", counter)
        cluster.start_node("sat-001")
        time.sleep(5)
        start_pass(cluster)
        time.sleep(5)
        stream = get_stream(cluster, stream_id)
        return len(list_runs()) > len(set(list_runs())), f"the payload ran {list_runs()}; the stream is {stream['state']} {stream.get('reason', '')}"


run_reproduction(reproduce_bug)
