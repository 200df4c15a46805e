"""A command that was reported `cancelled` must not run after `override-recovery`.

Trigger: the command is saved on all gateways, and cancelled while gateway-3 is down. The override continues from gateway-3.
With --revoke, its device is revoked instead. In the control, gateway-3 stops after the cancellation.
"""
from override_steps import *


def run(d):
    d.start_cluster()
    server = PayloadServer("10.128.1.2", 7000)
    stream_id = send_command(d, b"deorbit", "--no-staging")
    if not IS_CONTROL:
        stop_third_gateway(d)
    if "--revoke" in sys.argv:
        log(d.run_command("fleet", "device", "revoke", 1).text)
        time.sleep(3)
        require(d.call_api("GET", "/v1/streams", profile="alice.laptop")[0] == 401, "the token of alice.laptop is not revoked")
    else:
        d.run_command("stream", "cancel", stream_id, profile="alice.laptop")
        require(describe_stream(d, stream_id)["state"] == "cancelled", "the stream is not cancelled")
    if IS_CONTROL:
        stop_third_gateway(d)
    override_recovery(d)
    d.apply_plan([("gs-1", "sat-1", 0, 600)])
    d.run_command("send", "sat-1:7000", profile="bob.laptop", stdin=b"later")
    require(wait_until(lambda: server.count_matches(b"later"), 40), "a later command is not delivered")
    if "--revoke" in sys.argv:
        log("send with the revoked profile:", d.run_command("send", "sat-1:7000", profile="alice.laptop", stdin=b"stolen", check=False).text)
        log("problems:", d.list_problems())
    time.sleep(3)
    count = server.count_matches(b"deorbit") + server.count_matches(b"stolen")
    return count > 0, f"{count} cancelled or forbidden commands ran: {describe_stream(d, stream_id)}"


run_scenario(run)
