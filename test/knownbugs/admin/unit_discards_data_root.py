"""Saved streams must survive `systemctl restart` with every data_root that `cluster init` accepts (B1, C46, O1).

Trigger: data_root is /var/tmp/passvpn, which the user passvpn can write. The control uses /var/lib/passvpn.
--home uses /home/passvpn. --port puts the API on port 443. A refusal by `cluster init` is acceptable.
"""
from service_manager import *


def run(d):
    start_service_manager(d)
    data_root = "/var/lib/passvpn" if IS_CONTROL or "--port" in sys.argv else "/home/passvpn" if "--home" in sys.argv else "/var/tmp/passvpn"
    port = 443 if "--port" in sys.argv and not IS_CONTROL else 7443
    run_shell("id passvpn || useradd --system --no-log-init passvpn; install -d -o passvpn " + data_root)
    gateways = [{"name": f"gateway-{index}", "host": f"127.0.0.1{index}", "api_address": f"127.0.0.1{index}:{port}"} for index in (1, 2, 3)]
    try:
        d.initialize(data_root=data_root, gateways=gateways)
    except SetupError as error:
        require(not IS_CONTROL and ("data_root" in str(error) or "api_address" in str(error)), str(error))
        return False, str(error)
    for name in d.gateways + ["radio-1", "gs-1"]:
        install_unit(d, name)
    if not d.wait_for_access(20):
        require(not IS_CONTROL, d.read_log("systemd")[-1000:] + d.read_log("units")[-1000:])
        return True, "the gateways never start: " + str([line for line in d.read_log("units").splitlines() if line.startswith("passvpn")][-1:])
    d.apply_plan([("gs-1", "sat-1", 600, 900)])
    for index in range(5):
        d.run_command("send", "sat-1:9000", profile="alice.laptop", stdin=b"command %d" % (index,))
    run_shell("systemctl --user restart " + " ".join(d.gateways))
    d.wait_for_access(20)
    status, body = d.call_api("GET", "/v1/streams", profile="alice.laptop")
    stream_count = len(body["streams"]) if status == 200 else 0
    return stream_count != 5, f"{stream_count} of 5 saved streams remain (HTTP {status}); status: {d.list_problems()}"


enter_namespaces()
run_scenario(run)
