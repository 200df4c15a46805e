"""`report usage` must keep a day's bytes for 62 days (O37). Trigger: the spacecraft is removed, without --force."""
from deployment import *


def run(d):
    d.start_cluster(spacecraft_count=2)
    PayloadServer("10.128.1.2", 7000)
    d.apply_plan([("gs-1", "sat-1", 0, 10)])
    stream_id = d.get_json("send", "sat-1:7000", "--wait", profile="alice.laptop", stdin=os.urandom(200000))["stream_id"]
    d.run_command("stream", "read", stream_id, "--release", profile="alice.laptop", check=False)
    time.sleep(14)
    before = d.run_command("report", "usage").stdout
    require("200000" in before, "the usage lacks the stream: " + before)
    if not IS_CONTROL:
        d.run_command("fleet", "spacecraft", "remove", "sat-1")
    time.sleep(2)
    after = d.run_command("report", "usage").stdout
    return "200000" not in after, "usage rows before: %s; after: %s" % (before.split()[1:], after.split()[1:])


run_scenario(run)
