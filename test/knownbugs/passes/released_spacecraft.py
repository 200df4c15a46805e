"""Bugs that a spacecraft of 73b1aa6 keeps beside current gateways. Usage: released_spacecraft.py CASE [--control], where CASE is a key of CASES.

Its executable is $PASSVPN_OLD, or is built from the Git history. --control upgrades the spacecraft.
"""
from mixedcluster import *


def require_command(cluster, *arguments):
    code, _, errors = cluster.run_command("operator", *arguments)
    require_result(code == 0, f"{arguments} exited with {code}: {errors}")


def check_abort_after_half_close(cluster):
    """The payload half-closes, reads the bytes, and aborts before the client's FIN. Expected: the stream fails."""
    listener = cluster.listen_tcp("sat-001", 9000)
    listener.settimeout(20)
    stream_id = send_stream(cluster, b"request", is_final=False)
    connection, _ = listener.accept()
    connection.shutdown(socket.SHUT_WR)
    connection.recv(100)
    time.sleep(2)
    reset_connection(connection)
    time.sleep(2)
    cluster.call_api("a1", "PUT", f"streams/{stream_id}/data?offset=7&final=true", b"")
    require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 20), "the stream has no outcome after 20 s")
    state = get_stream(cluster, stream_id)["state"]
    return state == "delivered", f"the payload never got the FIN, and the stream is {state}"


def check_reset_before_fin(cluster):
    """In a gap, the payload resets and the client then closes. A receive-only pass reports the reset. Expected: the stream fails."""
    listener = cluster.listen_tcp("sat-001", 9000)
    listener.settimeout(20)
    stream_id = send_stream(cluster, b"request", is_final=False)
    connection, _ = listener.accept()
    require_result(wait_until(lambda: get_stream(cluster, stream_id)["delivered_bytes"] == 7, 20), "the bytes were not delivered in 20 s")
    cluster.close_pass()
    reset_connection(connection)
    time.sleep(2)
    ApiClient(cluster).require_api("PUT", f"streams/{stream_id}/data?offset=7&final=true", b"")
    cluster.plan_contacts([("gs-01", 3, 600, 0, 50_000_000)])
    require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 30), "the stream has no outcome after 30 s")
    state = get_stream(cluster, stream_id)["state"]
    return state == "delivered", f"the FIN never left the ground, and the stream is {state}"


def check_restore(cluster):
    """A payload's stream is delivered in a receive-only pass, and the gateways are then restored from a backup. Expected: it arrives once."""
    cluster.start_tunnel("a1")
    server = RecordingServer(cluster, "a1", 8000)
    count_deliveries = lambda: sum(entry["data"] == b"order" for entry in server.connections)
    cluster.close_pass()
    cluster.plan_contacts([("gs-01", 3, 600, 0, 50_000_000)])
    connection = cluster.namespaces["sat-001"].create_socket()
    connection.connect((cluster.get_device_address("a1"), 8000))
    connection.sendall(b"order")
    connection.shutdown(socket.SHUT_WR)
    require_result(wait_until(count_deliveries, 20), "the receive-only pass did not deliver the stream in 20 s")
    cluster.close_pass()
    require_command(cluster, "cluster", "backup", "backup.json")
    for name in cluster.gateways:
        cluster.stop_node(name)
        shutil.rmtree(f"{cluster.directory}/data/{name}")
    require_command(cluster, "cluster", "restore", "backup.json")
    for name in cluster.gateways:
        edit_config(cluster, name, lambda config: config.setdefault("simulation", {}))
        cluster.start_node(name)
    require_result(wait_until(lambda: cluster.call_api("operator", "GET", "queues")[0] == 200, 60), "the restore did not finish in 60 s")
    cluster.stop_node("a1", signal.SIGTERM)
    cluster.start_tunnel("a1")
    cluster.open_pass()
    wait_until(lambda: count_deliveries() > 1, 10)
    return count_deliveries() > 1, f"the device got the stream {count_deliveries()} times"


CASES = {"abort": check_abort_after_half_close, "reset": check_reset_before_fin, "restore": check_restore}


def reproduce_bug(is_control):
    with tempfile.TemporaryDirectory() as directory:
        if not is_control:
            os.environ.update(OLD_ROLES="spacecraft", PASSVPN_OLD=os.environ.get("PASSVPN_OLD") or build_release(directory))
        with create_cluster(station_count=1) as cluster:
            cluster.open_pass()
            return CASES[sys.argv[1]](cluster)


run_reproduction(reproduce_bug)
