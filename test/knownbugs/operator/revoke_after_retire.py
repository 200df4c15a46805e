"""`fleet device revoke` must cancel the saved streams of a retired device (O16: "revoke can follow").

Trigger: the device was retired by `fleet engineer remove --retire`. The control retires it with `fleet device retire`.
"""
from deployment import *


def run(d):
    d.start_cluster()
    server = PayloadServer("10.128.1.2", 7000)
    d.run_command("send", "sat-1:7000", profile="bob.laptop", stdin=b"command")
    device = next(row for row in d.call_api("GET", "/v1/fleet")[1]["devices"] if row["engineer"] == "bob")
    if IS_CONTROL:
        d.run_command("fleet", "device", "retire", device["id"])
    else:
        d.run_command("fleet", "engineer", "remove", "bob", "--retire")
    log(d.run_command("fleet", "device", "list").stdout)
    result = d.run_command("fleet", "device", "revoke", device["id"], check=False)
    d.apply_plan([("gs-1", "sat-1", 0, 600)])
    d.run_command("send", "sat-1:7000", "--wait", profile="alice.laptop", stdin=b"marker")
    time.sleep(3)
    delivery_count = server.count_matches(b"command")
    return result.returncode != 0 or delivery_count > 0, "device revoke gave %s; the command reached the payload %d times" % (result.text, delivery_count)


run_scenario(run)
