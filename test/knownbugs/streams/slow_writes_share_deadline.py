"""C25: on the ground, the 70th of a payload's small writes in a gap takes the deadline of a later one. --control checks the 30th."""
from netcluster import *

LIFETIME_S, WRITE_COUNT = 72 * 3600, 85


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        listener = cluster.listen_tcp("sat-001", 9000)
        listener.settimeout(15)
        start_pass(cluster)
        stream_id = send_stream(cluster, b"request")
        sender, _ = listener.accept()
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] == "delivered", 15), "the request was not delivered")
        end_pass(cluster)
        write_times = []
        for _ in range(WRITE_COUNT):
            write_times.append(time.time())
            sender.sendall(b"x")
            time.sleep(1.05)
        start_pass(cluster)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["reply_saved_bytes"] == WRITE_COUNT, 15), "the reply did not arrive")
        index = 29 if is_control else 69
        ApiClient(cluster).require_api("POST", f"streams/{stream_id}/reply/acknowledge", {"offset": index})
        excess_s = parse_time(get_stream(cluster, stream_id)["deadline"]) - write_times[index] - LIFETIME_S
        return excess_s > 5, f"the deadline of write {index + 1} is {excess_s:.1f} s late"


run_reproduction(reproduce_bug)
