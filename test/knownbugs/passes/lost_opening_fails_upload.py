"""An uplink-only pass opens a connection without a byte to deliver. Usage: lost_opening_fails_upload.py [--control]"""
from mixedcluster import *

FAST_BPS = 2_000_000


def check_lost_opening(is_control):
    """B1, B5: a fade (not with --control) loses an upload's opening, and its FIN is saved afterwards. The payload's server has an idle timeout of 8 s."""
    with create_cluster() as cluster:
        cluster.open_pass()
        cluster.close_pass()
        listener, results = cluster.listen_tcp("sat-001", 9000), []

        def receive_upload():
            connection, byte_count, end = listener.accept()[0], 0, "timeout or RST"
            connection.settimeout(8)
            with contextlib.suppress(OSError), connection:
                while chunk := connection.recv(65536):
                    byte_count += len(chunk)
                end = "FIN"
            results.append((byte_count, end))

        start_thread(receive_upload)
        send_stream(cluster, bytes(500_000), port=8999, priority="expedited")
        api_client = ApiClient(cluster)
        stream_id = api_client.send_stream(bytes(900_000), is_final=False)
        origin = cluster.plan_contacts([("gs-01", 4, 14, FAST_BPS, 0), ("gs-02", 24, 100, FAST_BPS, 50_000_000)])
        if not is_control:
            fade_station(cluster, "gs-01", origin + 5.5, origin + 8, loss=0.999)
        sleep_until(origin + 8)
        api_client.require_api("PUT", f"streams/{stream_id}/data?offset=900000", bytes(100_000))
        wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES and results, 40, 0.5)
        stream = get_stream(cluster, stream_id)
        return stream["state"] != "delivered", f"the payload has {results} of 1000000 bytes: {[stream.get(key) for key in ('state', 'reason', 'delivered_bytes')]}"


run_reproduction(check_lost_opening)
