"""C3, C6, K4: a payload half-closes, reads 10 bytes and resets before the sender's FIN. The stream ends `delivered`, and its --after command runs.

--control omits the half-close.
With --old-spacecraft, the spacecraft runs $PASSVPN_OLD, and the payload resets after it has read the FIN. The stream ends `failed`.
--control then runs $PASSVPN on the spacecraft.
"""
from netcluster import *


class MixedCluster(Cluster):
    def start_node(self, name):
        if name in self.spacecraft and "--old-spacecraft" in sys.argv and "--control" not in sys.argv:
            self.commands[name][0] = os.environ["PASSVPN_OLD"]
        super().start_node(name)


def reproduce_bug(is_control):
    reads_fin = "--old-spacecraft" in sys.argv
    with MixedCluster(station_count=1) as cluster:
        listener, commands = cluster.listen_tcp("sat-001", 7000), RecordingServer(cluster, "sat-001", 7001)
        sleep_until(plan_passes(cluster, [(0, 600)]) + 1)
        sender = cluster.start_command("a1", "send", "sat-001:7000", "--json", bufsize=0)
        sender.stdin.write(b"x" * 10)
        listener.settimeout(10)
        connection, _ = listener.accept()
        connection.recv(10, socket.MSG_WAITALL)
        if not reads_fin:
            if not is_control:
                connection.shutdown(socket.SHUT_WR)
            time.sleep(1)
            reset_connection(connection)
            time.sleep(2)
        sender.communicate(b"", 20)
        if reads_fin:
            if connection.recv(1):
                raise SetupError("expected the FIN after 10 bytes")
            reset_connection(connection)
        time.sleep(1.5)
        stream = cluster.call_api("a1", "GET", "streams")[1]["streams"][0]
        cluster.run_command("a1", "send", "sat-001:7001", "--after", stream["stream_id"], data=b"activate")
        time.sleep(2)
        received = [entry["data"] for entry in commands.connections]
        is_broken = (stream["state"] == "delivered") != reads_fin or bool(received) != reads_fin
        return is_broken, f"payload read the FIN: {reads_fin}; send exited with {sender.returncode}; state {stream['state']}; the --after server got {received}"


run_reproduction(reproduce_bug)
