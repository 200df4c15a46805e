"""After a reboot of all gateways with corrected clocks, a spacecraft on an old disk runs a command twice.

The clocks are 40 s ahead, and the spacecraft has no counter. A command waits on board under a connect lock of 15 s, and runs in the gap.
The spacecraft restarts on a copy of its disk from before that. The gateways are down for 45 s, and reboot with correct clocks. The station restarts too.
Expected: the payload gets the command once. --control has correct clocks throughout. With --running-station, the station's clock proves the step, and the bug shows only with --lost-time-file.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(0 if is_control else 40, station_count=1, has_counter=False, spacecraft_settings={"restart_window_ms": 15000}) as cluster:
        server, disk = RecordingServer(cluster, "sat-001", 9000), cluster.directory + "/data/sat-001"
        list_runs = lambda: [entry["data"] for entry in server.connections if entry["data"]]
        cluster.open_pass()
        end_outage = cluster.drop_packets("sat-001", "ip saddr 10.144.0.0/15")
        stream_id = send_stream(cluster, b"fire thruster")
        time.sleep(6)
        cluster.close_pass()
        for name in cluster.gateways:
            cluster.stop_node(name, signal.SIGTERM)
            if "--lost-time-file" in sys.argv:
                os.remove(f"{cluster.directory}/data/{name}/time")
        stopped_at = time.time()
        shutil.copytree(disk, disk + ".old")
        end_outage()
        require_result(wait_until(list_runs, 30), "the command did not run within 30 s of the outage's end")
        time.sleep(1)
        cluster.stop_node("sat-001")
        shutil.rmtree(disk)
        os.rename(disk + ".old", disk)
        cluster.start_node("sat-001")
        sleep_until(stopped_at + 45)
        if "--running-station" not in sys.argv:
            restart_node(cluster, "gs-01")
        cluster.correct_clocks(0, is_reboot=True)
        cluster.open_pass()
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 30), "the command has no outcome after 30 s")
        return len(list_runs()) > 1, f"the command ran {len(list_runs())} times, and is {get_stream(cluster, stream_id)['state']}"


run_reproduction(reproduce_bug)
