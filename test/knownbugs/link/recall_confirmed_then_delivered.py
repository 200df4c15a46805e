"""`stream cancel` prints "recall confirmed: the station transmits no more of it", and that station delivers bytes of it 4 s later.

Six spacecraft have a staged upload of 1 MB each. The gateways restart one at a time in the gap. The passes start at second 20 with a fade of 7 s.
The uploads are cancelled at second 22. --control cancels them at second 16, before AOS.
--loss restarts nothing, and has 25 % loss after the fade; it shows the bug only for some uploads.
"""
import signal
import sys
import time

from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    names, has_restart = [f"sat-00{index}" for index in range(1, 7)], "--loss" not in sys.argv
    contacts = [("gs-01", name, start, end, 2_000_000, 2_000_000) for name in names for start, end in ((0, 3), (20, 40))]
    radio = [("gs-01", name, start, end, 10, loss, 0) for name in names for start, end, loss in ((19, 27, 0.9999999), (27, 40, 0 if has_restart else 0.25))]
    with Cluster(contacts, radio, {"backhaul_delay_ms": 50}) as cluster:
        cluster.sleep_until(4)
        for gateway in ("gateway-1", "gateway-2", "gateway-3") * has_restart:
            cluster.kill_node(gateway, signal.SIGTERM)
            cluster.start_node(gateway)
            time.sleep(1.5)
        stream_ids = [cluster.send_stream(build_request(tag, 1_000_000), target=name) for tag, name in enumerate(names)]
        cluster.sleep_until(16 if is_control else 22)
        confirmed_at = {}
        for tag, stream_id in enumerate(stream_ids):
            if "recall confirmed" in cluster.run_command("stream", "cancel", stream_id, role="engineer")[1]:
                confirmed_at[tag] = time.time()
        if cluster.get_time() > (19.5 if is_control else 26):
            raise SetupError("the cancellations ended too late")
        cluster.sleep_until(38)
        delays = [round(record["accepted_at"] - confirmed_at[tag], 1) for tag in confirmed_at for record in cluster.sink.list_connections(tag)]
        return bool(delays), f"{len(delays)} of {len(confirmed_at)} uploads with a confirmed recall reached the payload ({cluster.sink.count_bytes()} bytes), {delays} s after the confirmation"


run_script(check_promise)
