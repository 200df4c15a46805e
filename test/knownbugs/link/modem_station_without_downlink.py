"""A station whose receiver fails stays selected, so a healthy overlapping station carries no stream bytes.

gs-01 is planned from second 6 to 60, and gs-02 from second 15 to 55. From second 12, the modem of gs-01 receives nothing, but still transmits.
A command is saved at second 20. --control leaves out the failure.
"""
from linkcluster import Cluster, SetupError, build_request, run_script
from modemlink import ModemLink


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 6, 60, 2_000_000, 2_000_000), ("gs-02", "sat-001", 15, 55, 2_000_000, 2_000_000)]) as cluster:
        link = ModemLink(cluster, stations=("gs-01", "gs-02"), uplink_bps=2_000_000, downlink_bps=2_000_000)
        cluster.send_stream(build_request(1, 100))
        cluster.sleep_until(12)
        if cluster.sink.count_bytes(1) != 100:
            raise SetupError("gs-01 did not deliver the first command")
        if not is_control:
            link.failed_receivers.add("gs-01")
        cluster.sleep_until(20)
        stream_id = cluster.send_stream(build_request(2, 100), priority="expedited")
        cluster.sleep_until(40)
        cluster.log_message(cluster.run_command("route", "list")[1])
        cluster.sleep_until(62)
        state = cluster.get_stream(stream_id)["state"]
        return state != "delivered", f"after both passes, the command is {state}, and the payload has {cluster.sink.count_bytes(2)} of 100 bytes"


run_script(check_promise)
