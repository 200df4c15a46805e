"""`device revoke` must cancel what that device queued (O16).

Trigger: an engineer has two devices. The one that is revoked uploads the bytes of a keyed stream that the other had opened.
The control opens the stream from the revoked device too.
"""
from deployment import *


def run(d):
    d.start_cluster()
    server = PayloadServer("10.128.1.2", 7000)
    d.run_command("fleet", "device", "add", "desktop", "bob", "desktop.json")
    opener = "bob.laptop" if IS_CONTROL else d.get_path("desktop.json")
    require(d.call_api("POST", "/v1/streams", {"target": "sat-1", "port": 7000, "idempotency_key": "upload-1"}, profile=opener)[0] == 200, "the open failed")
    d.run_command("send", "sat-1:7000", "--idempotency-key", "upload-1", profile="bob.laptop", stdin=b"command")
    device = next(row for row in d.call_api("GET", "/v1/fleet")[1]["devices"] if (row["engineer"], row["name"]) == ("bob", "laptop"))
    result = d.run_command("fleet", "device", "revoke", device["id"])
    d.apply_plan([("gs-1", "sat-1", 0, 600)])
    d.run_command("send", "sat-1:7000", "--wait", profile="alice.laptop", stdin=b"marker")
    time.sleep(3)
    return server.count_matches(b"command") > 0, "device revoke gave %s; the bytes that it saved reached the payload %d times" % (result.text, server.count_matches(b"command"))


run_scenario(run)
