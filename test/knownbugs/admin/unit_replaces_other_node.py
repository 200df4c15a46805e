"""Step 4 of the deployment must start a node, and leave the machine's other nodes installed (O1, B15).

Trigger: two stations are installed on one machine. The control gives each its own unit name.
"""
from service_manager import *


def list_reachable_stations(d):
    time.sleep(8)
    return [station["name"] for station in d.get_json("status")["stations"] if station["is_reachable"]]


def run(d):
    start_service_manager(d)
    d.initialize(data_root="/var/lib/passvpn", station_count=2)
    for name in d.gateways + ["radio-1"]:
        install_unit(d, name)
    require(d.wait_for_access(), "the cluster did not start")
    for name in d.stations:
        install_unit(d, name, is_on_own_machine=IS_CONTROL)
    installed = list_reachable_stations(d)
    run_shell("systemctl --user restart 'passvpn-*' 'gs-*'")
    restarted = list_reachable_stations(d)
    return installed != d.stations or restarted != d.stations, f"reachable after step 4: {installed}; after a restart: {restarted}"


enter_namespaces()
run_scenario(run)
