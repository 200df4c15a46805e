"""Three cases after the loss of all gateways' disks.

Default: a device is revoked while the station is down. After the restore, its command must not run unless the operator was told that changes may be missing.
--reinstall: the gateways are reinstalled from deployment/nodes while the station is down. What they acknowledge must be delivered.
--address: a device is added after the backup, the station is lost, and `stop-replay` runs. A new device must get another address.
--old-station: the station receives the revocation, but returns on a copy of its disk from before it, so it withholds the end of the log.
--control keeps the station connected.
"""
from deployment import *


def find_device(d, engineer, name="laptop"):
    return next(row for row in d.call_api("GET", "/v1/fleet")[1]["devices"] if row["engineer"] == engineer and row["name"] == name)


def run(d):
    d.start_cluster()
    server = PayloadServer("10.128.1.2", 7000)
    d.apply_plan([("gs-1", "sat-1", 0, 3000)])
    d.run_command("cluster", "backup", "backup.json")
    if "--reinstall" in sys.argv:
        d.run_command("fleet", "device", "revoke", find_device(d, "bob")["id"])
    time.sleep(3)
    is_old_station, station_disk = "--old-station" in sys.argv and not IS_CONTROL, d.get_path("data", "gs-1")
    if is_old_station:
        shutil.copytree(station_disk, station_disk + ".old")
    elif not IS_CONTROL:
        d.stop_processes("gs-1")
    if "--reinstall" in sys.argv:
        d.lose_gateways()
        for name in d.gateways:
            shutil.rmtree(d.get_path("etc", name))
        d.start_gateways()
        time.sleep(10)
        results = {name: d.run_command("send", "sat-1:7000", profile=name + ".laptop", stdin=name.encode(), check=False, timeout_s=10).returncode for name in ("alice", "bob")}
        if not IS_CONTROL:
            d.start_node("gs-1")
        require(wait_until(lambda: "cluster restore" in d.run_command("status", check=False).text, 30), "status does not name cluster restore")
        d.restore_backup("backup.json")
        require(d.wait_for_access(), "the restore did not finish")
        is_delivered = bool(wait_until(lambda: server.count_matches(b"alice"), 15))
        return results["bob"] == 0 or results["alice"] == 0 and not is_delivered, (
            "on the reinstalled gateways, send exited %s for a valid device and %s for a revoked one; the valid command was delivered: %s" % (results["alice"], results["bob"], is_delivered))
    if "--address" in sys.argv:
        d.run_command("fleet", "device", "add", "first", "alice", "first.json")
        first = find_device(d, "alice", "first")
        time.sleep(3)
        d.restore_backup("backup.json")
        if not IS_CONTROL:
            require(wait_until(lambda: d.run_command("cluster", "stop-replay", check=False).returncode == 0, 40), "stop-replay failed")
            d.run_command("cluster", "resume-access")
        require(d.wait_for_access(), "the restore did not finish")
        d.run_command("fleet", "device", "add", "second", "bob", "second.json")
        second = find_device(d, "bob", "second")
        return first["address"] == second["address"] or first["id"] == second["id"], "alice's device had ID %s and %s; bob's new device has ID %s and %s" % (
            first["id"], first["address"], second["id"], second["address"])
    revocation = d.run_command("fleet", "device", "revoke", find_device(d, "bob")["id"], check=False)
    log("revoke:", revocation.text)
    time.sleep(3)
    if is_old_station:
        d.stop_processes("gs-1")
        shutil.rmtree(station_disk)
        os.rename(station_disk + ".old", station_disk)
    d.restore_backup("backup.json")
    if not IS_CONTROL:
        d.start_node("gs-1")
    if not d.wait_for_access():
        return False, "the restore waits for the operator: %s" % [problem["code"] for problem in d.list_problems()]
    d.run_command("send", "sat-1:7000", "--wait", profile="bob.laptop", stdin=b"revoked", check=False, timeout_s=30)
    audit = [entry["subject"] for entry in d.call_api("GET", "/v1/audit?limit=5")[1]["entries"] if entry["action"] == "finish restore"]
    has_warning = revocation.returncode != 0 or "station" in revocation.text
    return server.count_matches(b"revoked") > 0 and not has_warning, "the revoked device's command ran %d times; revoke warned: %s; audit: %s" % (server.count_matches(b"revoked"), has_warning, audit)


run_scenario(run)
