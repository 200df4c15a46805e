"""A payload half-closes, and aborts before the client's FIN. Its RST is lost (not with --control). Expected: the stream fails."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        start_pass(cluster)
        listener = cluster.listen_tcp("sat-001", 9000)
        listener.settimeout(20)
        stream_id = send_stream(cluster, b"request", is_final=False)
        connection, _ = listener.accept()
        connection.shutdown(socket.SHUT_WR)
        connection.recv(100)
        time.sleep(2)
        end_loss = drop_output(cluster, "sat-001", f"tcp sport {9001 if is_control else 9000}")
        reset_connection(connection)
        end_loss()
        time.sleep(2)
        cluster.call_api("a1", "PUT", f"streams/{stream_id}/data?offset=7&final=true", b"")
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 20), "the stream has no outcome after 20 s")
        state = get_stream(cluster, stream_id)["state"]
        return state == "delivered", f"the payload never got the FIN, and the stream is {state}"


run_reproduction(reproduce_bug)
