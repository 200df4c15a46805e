"""C40, K46: with a planned uplink far below the adapters' configured rate, the downlink carries much less than its rate.

The adapters have 2 Mbit/s each way, and the contact 2,400 bit/s up. --control configures the adapters with the contact's rate.
"""
import os

from linkcluster import Cluster, SetupError, build_request, run_script
from modemlink import ModemLink

UPLINK_BPS = int(os.environ.get("UPLINK_BPS", "2400"))


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 5, 75, UPLINK_BPS, 2_000_000)]) as cluster:
        ModemLink(cluster, uplink_bps=UPLINK_BPS if is_control else 2_000_000, downlink_bps=2_000_000)
        stream_id = cluster.send_stream(build_request(1, 16, 30_000_000))
        cluster.send_stream(build_request(2, 100_000, 0))
        samples = []
        for second in range(15, 76, 10):
            cluster.sleep_until(second)
            samples.append(cluster.get_stream(stream_id)["reply_saved_bytes"] // 1000)
        if cluster.sink.count_bytes(1) != 16:
            raise SetupError("the request was not delivered")
        return samples[-1] < 10_000, f"reply kB after each 10 s of a pass with 17,500 kB: {samples}; uploaded {cluster.sink.count_bytes(2)} bytes"


run_script(check_promise)
