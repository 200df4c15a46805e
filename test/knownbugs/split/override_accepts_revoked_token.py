"""A revoked token must not work after `override-recovery`.

Trigger: the device is revoked while gateway-3 is down, and the only station is down during the override, which continues from gateway-3.
In the control, the station stays up.
"""
from override_steps import *


def run(d):
    d.start_cluster()
    get_status = lambda: d.call_api("GET", "/v1/streams", profile="alice.laptop", host="127.0.0.13" if "gateway-1" not in d.processes else None)[0]
    stop_third_gateway(d)
    d.run_command("fleet", "device", "revoke", 1)
    time.sleep(3)
    require(get_status() == 401, "the token of alice.laptop is not revoked")
    if not IS_CONTROL:
        d.stop_processes("gs-1", signal_number=signal.SIGTERM)
    os.remove(d.get_path("etc", "gateway-2", "generation"))  # It is lost with the disk.
    override_recovery(d)
    status = get_status()
    return status == 200, f"GET /v1/streams with the revoked token returned {status}"


run_scenario(run)
