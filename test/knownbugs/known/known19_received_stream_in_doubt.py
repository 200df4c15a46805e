"""C6, C8: a command that the payload received whole ends `failed` if the payload closes while the spacecraft is down, and `stream retry` runs it again.

The spacecraft is killed as the server reads the command, and the payload's ACKs of that moment are lost with it. The server closes normally, and its kernel drops the socket during the downtime
(tcp_orphan_retries=1 shortens that from about 100 s). --control keeps the server's socket open until the restart.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.namespaces["sat-001"].run_shell("echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
        listener = cluster.listen_tcp("sat-001", 9000)
        listener.settimeout(20)
        start_pass(cluster)
        for round_index in range(3):
            pass_acknowledgements = drop_output(cluster, "sat-001", "tcp sport 9000 tcp flags & syn == 0 numgen inc mod 1000000 > 0")
            start_thread(lambda: send_stream(cluster, b"fire thruster\n", label=f"round-{round_index}"))
            connection, _ = listener.accept()
            connection.recv(100)
            cluster.stop_node("sat-001")
            pass_acknowledgements()
            if not is_control:
                connection.close()
            time.sleep(5)
            cluster.start_node("sat-001")
            stream = wait_until(lambda: next((row for row in list_streams(cluster, f"&label=round-{round_index}") if row["state"] in OUTCOMES), None), 30, 0.5)
            connection.close()
            if require_result(stream, "the stream has no outcome")["state"] != "delivered":
                code, output, errors = cluster.run_command("a1", "stream", "retry", stream["stream_id"])
                print(output.decode(), errors)
                second = None
                with contextlib.suppress(OSError):
                    second = listener.accept()[0].makefile("rb").read()
                return second is not None, (f"crash {round_index + 1}: the command ran, and its stream is {stream['state']} ({stream.get('reason')}), {stream['delivered_bytes']} delivered, "
                                            f"{stream.get('in_doubt_bytes')} in doubt; `stream retry` exited {code}, and the payload then read {second}")
        return False, "all 3 commands were reported delivered"


run_reproduction(reproduce_bug)
