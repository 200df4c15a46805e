"""A gateway that returns with a lost revocation must suspend access for a review (S5, O16).

Trigger: three overrides continue from one snapshot of gateway-3's machine, while the station is down.
A change after the first, which is reviewed after the third, has the same version as a revocation after the second.
After a fourth override, gateway-2 returns with that revocation. In the control, the revocation has a higher version.
"""
from deployment import *

SURVIVOR_HOST = "127.0.0.13"


def is_overridden(d):
    """The shards have no leaders while access is suspended."""
    codes = {problem["code"] for problem in d.list_problems()}
    return not {"no_leader", "status_failed"} & codes or any(code.startswith("restore") for code in codes)


def override_beside(d, partner, is_from_snapshot):
    """Overrides on gateway-3 and on `partner`, which has an empty disk and keeps its generation file."""
    d.stop_processes(*d.gateways)
    for directory in ("data", "etc") if is_from_snapshot else ():
        shutil.rmtree(d.get_path(directory, "gateway-3"))
        shutil.copytree(d.get_path("snapshot", directory), d.get_path(directory, "gateway-3"))
    shutil.rmtree(d.get_path("data", partner))
    d.run_command("cluster", "write-config", partner, "--offline")
    d.install_node(partner)
    for name in "gateway-3", partner:
        d.start_node(name)
    time.sleep(5)
    for _ in range(3):
        for name in "gateway-3", partner:
            log("override-recovery", name, d.run_command("cluster", "override-recovery", name, check=False).text)
        if wait_until(lambda: is_overridden(d), 15):
            time.sleep(8)  # An override awaits the silent nodes for 5 s.
            return
    raise SetupError(f"the override beside {partner} elected no leaders: {d.list_problems()}")


def revoke_devices(d, *device_ids):
    for device_id in device_ids:
        d.run_command("fleet", "device", "revoke", device_id)
    time.sleep(3)


def run(d):
    get_status = lambda profile: d.call_api("GET", "/v1/streams", profile=profile, host=SURVIVOR_HOST)[0]
    d.start_cluster()
    d.stop_processes("gs-1", *d.gateways, signal_number=signal.SIGTERM)
    for directory in "data", "etc":
        shutil.copytree(d.get_path(directory, "gateway-3"), d.get_path("snapshot", directory))
    override_beside(d, "gateway-1", True)
    revoke_devices(d, 2)
    override_beside(d, "gateway-2", True)
    revoke_devices(d, *((2, 1) if IS_CONTROL else (1,)))
    require(get_status("alice.laptop") == 401, "the token of alice.laptop is not revoked")
    override_beside(d, "gateway-1", True)
    require(get_status("bob.laptop") == 503, "the first lost change did not suspend access")
    log(d.run_command("cluster", "stop-replay").text)
    log(d.run_command("cluster", "resume-access").text)
    override_beside(d, "gateway-1", False)
    require(get_status("operator") == 200, "access did not resume after the last override")
    d.start_node("gateway-2")
    wait_until(lambda: get_status("alice.laptop") == 503, 20)
    status = get_status("alice.laptop")
    return status == 200, f"after the return of gateway-2, GET /v1/streams with the revoked token returned {status}"


run_scenario(run)
