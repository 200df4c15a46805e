"""C5, C25: a forward correction of cluster time must not expire a reply that the gateways hold.

Usage: correction_expires_reply.py CASE [--control]. An open stream with a lifetime of 30 minutes has an unread reply on the ground.
forward: the cluster starts 1 h behind, is corrected without a reboot, and has another pass.
undone: the stream is opened under the correct time, the reply is saved while the clocks are 1 h behind, and they are corrected.
--control has the same restarts with correct clocks. With --finished, the payload closes the connection after its reply.
"""
from mixedcluster import *

REPLY = b"telemetry"


def reproduce_bug(is_control):
    offset_s, is_undone = 0 if is_control else -3600, sys.argv[1] == "undone"
    with create_cluster(0 if is_undone else offset_s, station_count=1) as cluster:
        listener = cluster.listen_tcp("sat-001", 9000)
        listener.settimeout(30)
        cluster.open_pass()
        stream_id = send_stream(cluster, b"request", lifetime_s=1800)
        connection, _ = listener.accept()
        if is_undone:
            time.sleep(1)
            cluster.correct_clocks(offset_s)
            cluster.open_pass()
            time.sleep(3)
        connection.sendall(REPLY)
        if "--finished" in sys.argv:
            connection.close()
        sent_at = time.monotonic()
        time.sleep(2)
        cluster.close_pass()
        cluster.correct_clocks(0)
        time.sleep(2)
        if not is_undone:
            cluster.open_pass()
            time.sleep(3)
        _, output, errors = cluster.run_command("a1", "stream", "read", stream_id, timeout_s=5)
        return output != REPLY, f"{time.monotonic() - sent_at:.0f} s into a lifetime of 1800 s, stream read prints {output} and {errors!r}"


run_reproduction(reproduce_bug)
