"""On the ground, some of a payload's 220 small writes in a gap take the deadline of a later one. --control has 85 writes."""
from netcluster import *

LIFETIME_S = 72 * 3600


def reproduce_bug(is_control):
    write_count = 85 if is_control else 220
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
        for _ in range(write_count):
            write_times.append(time.time())
            sender.sendall(b"x")
            time.sleep(1.05)
        start_pass(cluster)
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["reply_saved_bytes"] == write_count, 15), "the reply did not arrive")
        client, deadlines = ApiClient(cluster), []
        for offset in range(write_count):
            client.require_api("POST", f"streams/{stream_id}/reply/acknowledge", {"offset": offset})
            deadlines.append(parse_time(get_stream(cluster, stream_id)["deadline"]))
        excess_s = max(deadline - write_time - LIFETIME_S for deadline, write_time in zip(deadlines, write_times))
        return len(set(deadlines)) < write_count, f"{write_count} writes have {len(set(deadlines))} deadlines, which are up to {excess_s:.1f} s late"


run_reproduction(reproduce_bug)
