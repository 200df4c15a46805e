"""An uplink byte must count toward the contact that carried it.

Trigger: an uplink-only pass delivers 200,000 bytes and is cut short. Its ID is booked again at that station, with its former end.
--changed-end: the rebooking starts with another end, which is then changed to the former one.
The control uses a new ID.
"""
from deployment import *


def apply_contact(d, contact_id, start_s, end_time, downlink_bps):
    row = f"gs-1,sat-1,{format_time(time.time() + start_s)},{format_time(end_time)},2000000,{downlink_bps},{contact_id}\n"
    d.write_file("plan.csv", ("station,spacecraft,start,end,uplink_bps,downlink_bps,id\n" + row).encode())
    d.run_command("plan", "apply", "plan.csv", "--force")


def run(d):
    d.start_cluster()
    server, content = PayloadServer("10.128.1.2", 7000), os.urandom(200000)
    apply_contact(d, "booking-1", 2, time.time() + 6, 50000000)
    time.sleep(8)
    stream_id = d.get_json("send", "sat-1:7000", profile="alice.laptop", stdin=content)["stream_id"]
    end_time = time.time() + 120
    apply_contact(d, "booking-2", 2, end_time, 0)
    require(wait_until(lambda: server.count_matches(content), 30), "the uplink-only pass did not deliver the stream in 30 s")
    apply_contact(d, "booking-3", 3000, time.time() + 3600, 50000000)
    time.sleep(5)
    contact_id, start_s = "booking-4" if IS_CONTROL else "booking-2", 2
    if "--changed-end" in sys.argv:
        apply_contact(d, contact_id, start_s, end_time + 60, 0)
        time.sleep(5)
        start_s -= 5
    apply_contact(d, contact_id, start_s, end_time, 50000000)
    time.sleep(11)
    require(d.get_json("stream", "show", stream_id, profile="alice.laptop")["state"] == "delivered", "the last pass did not confirm the stream")
    byte_counts = [row["uplink_bytes"] for row in sorted(d.get_json("report", "passes")["reports"], key=lambda row: row["start"])]
    return byte_counts != [0, len(content), 0], f"the second pass carried {len(content)} bytes, and report passes has {byte_counts}"


run_scenario(run)
