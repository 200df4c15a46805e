"""After a handover from a busy 50 Mbit/s downlink to a station with 9.6 kbit/s, that station's pass carries nothing in either direction.

An expedited command of 64 bytes is saved at second 20, and the slow pass lasts until second 120. --control ends the fast pass 2 s before the slow one starts.
"""
from linkcluster import Cluster, SetupError, build_request, run_script


def check_promise(is_control):
    contacts = [("gs-01", "sat-001", 0, 15, 2_000_000, 50_000_000), ("gs-02", "sat-001", 17 if is_control else 10, 120, 9600, 9600), ("gs-01", "sat-001", 500, 600, 2_000_000, 50_000_000)]
    with Cluster(contacts) as cluster:
        download_id = cluster.send_stream(build_request(1, 16, 120_000_000))
        cluster.sleep_until(20)
        if cluster.get_stream(download_id).get("reply_saved_bytes", 0) < 10_000_000:
            raise SetupError("the fast pass carried less than 10000000 bytes")
        command_id = cluster.send_stream(build_request(2, 64), priority="expedited")
        while cluster.get_time() < 119 and cluster.get_stream(command_id)["state"] != "delivered":
            cluster.sleep_until(cluster.get_time() + 1)
        state = cluster.get_stream(command_id)["state"]
        return state != "delivered", f"after {cluster.get_time() - 20:.0f} s of the slow pass, the command is {state}, and the payload has {cluster.sink.count_bytes(2)} of 64 bytes"


run_script(check_promise)
