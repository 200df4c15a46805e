"""B5, C23: a spacecraft that is paused across a command's deadline retransmits the command to the payload when it resumes.

The payload drops packets while an established connection carries a command with a lifetime of 5 s. The spacecraft is paused for 14 s.
The payload accepts packets again 7 s after the deadline. --control leaves the pause out.
"""
from netcluster import *

LIFETIME_S = 5


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        client = ApiClient(cluster)
        stream_id = client.send_stream(b"hello\n", is_final=False, lifetime_s=LIFETIME_S)
        require_result(wait_until(lambda: server.connections and server.connections[0]["data"], 4), "the first bytes did not arrive in 4 s")
        time.sleep(1.5)
        undo_drop = cluster.drop_packets("sat-001", "tcp dport 9000")
        client.require_api("PUT", f"streams/{stream_id}/data?offset=6", b"fire thruster\n")
        deadline = time.time() + LIFETIME_S
        time.sleep(1)
        if not is_control:
            cluster.signal_node("sat-001", signal.SIGSTOP)
        sleep_until(deadline + 7)
        undo_drop()
        sleep_until(deadline + 10)
        cluster.signal_node("sat-001", signal.SIGCONT)
        is_delivered = wait_until(lambda: b"fire" in server.connections[0]["data"], 3)
        summary = f"the command arrived {time.time() - deadline:.1f} s after its deadline" if is_delivered else "the command did not arrive"
        wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 6)
        stream = get_stream(cluster, stream_id)
        fields = {key: stream.get(key) for key in ("state", "saved_bytes", "delivered_bytes", "in_doubt_bytes")}
        return is_delivered, f"{summary}: {fields}"


run_reproduction(reproduce_bug)
