"""A spacecraft's adapter discards every full frame whose airtime exceeds its lock timeout, so no reply above one frame ever arrives.

The adapters have 1,504-byte frames, 256 kbit/s up and 9.6 kbit/s down (1.25 s for each frame). --control lowers the uplink to 9.6 kbit/s.
"""
from linkcluster import Cluster, SetupError, build_request, run_script
from modemlink import ModemLink


def check_promise(is_control):
    uplink_bps = 9600 if is_control else 256_000
    with Cluster([("gs-01", "sat-001", 5, 65, uplink_bps, 9600)]) as cluster:
        ModemLink(cluster, uplink_bps=uplink_bps, downlink_bps=9600)
        stream_id = cluster.send_stream(build_request(1, 16, 8000))
        while cluster.get_time() < 65 and not cluster.get_stream(stream_id).get("is_reply_complete"):
            cluster.sleep_until(cluster.get_time() + 1)
        if cluster.sink.count_bytes(1) != 16:
            raise SetupError("the request was not delivered")
        reply_bytes = cluster.get_stream(stream_id)["reply_saved_bytes"]
        return reply_bytes < 8000, f"{reply_bytes} of 8000 reply bytes arrived in {cluster.get_time() - 5:.0f} s of the pass"


run_script(check_promise)
