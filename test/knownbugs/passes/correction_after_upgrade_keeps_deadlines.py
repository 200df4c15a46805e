"""The documented correction must also move a deadline that 73b1aa6 has set.

Its executable is $PASSVPN_OLD, or is built from the Git history.
The clocks are 1 h ahead. A command with a lifetime of 30 s is saved in a gap. All nodes are upgraded 15 s later, and then the clocks are corrected without a reboot.
Expected: the command has expired 32 s after it was saved. --control starts with the current executable.
With --late-pass, the pass also waits for the command's age at the upgrade, and the bug does not show.
"""
from mixedcluster import *


def check_deadline():
    with create_cluster(3600, station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        cluster.plan_contacts([("gs-01", 5, 8, 2_000_000, 50_000_000)])  # Admission needs a pass before the deadline.
        stream_id = send_stream(cluster, b"fire thruster", lifetime_s=30)
        saved_at = time.time()
        cluster.close_pass()
        sleep_until(saved_at + 15)
        os.environ["OLD_ROLES"] = ""
        for name, command in cluster.commands.items():
            cluster.stop_node(name, signal.SIGTERM)
            command[0] = PASSVPN
        for name in cluster.commands:
            cluster.start_node(name)
        time.sleep(3)
        cluster.correct_clocks(0)
        sleep_until(saved_at + (55 if "--late-pass" in sys.argv else 32))
        cluster.open_pass()
        require_result(wait_until(lambda: get_stream(cluster, stream_id)["state"] in OUTCOMES, 20), "the command has no outcome")
        return bool(server.connections), f"the command is {get_stream(cluster, stream_id)['state']}"


def reproduce_bug(is_control):
    with tempfile.TemporaryDirectory() as directory:
        if not is_control:
            os.environ.update(OLD_ROLES="gateway,station,spacecraft,radio", PASSVPN_OLD=os.environ.get("PASSVPN_OLD") or build_release(directory))
        return check_deadline()


run_reproduction(reproduce_bug)
