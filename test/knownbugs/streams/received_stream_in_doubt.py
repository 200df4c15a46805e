"""A command that the payload received whole ends `failed` if the payload closes while the spacecraft is down.

The spacecraft is killed as the server reads the command, and the payload's ACKs of that moment are lost with it. The server closes normally, and its kernel drops the socket during the downtime
(tcp_orphan_retries=1 shortens that from about 100 s). --control keeps the server's socket open until the restart.
"""
from netcluster import *


def drop_output_after_data(cluster, name, port):
    """Drops the segments from `port` of node `name` once their flow has received data. Returns the function that undoes it."""
    cluster.namespaces[name].run_shell(
        "nft 'add table ip loss; add set ip loss ports { type inet_service; flags dynamic; }; "
        "add chain ip loss i { type filter hook input priority 0; }; add chain ip loss o { type filter hook output priority 0; }; "
        f"add rule ip loss i tcp dport {port} tcp flags & psh != 0 add @ports {{ tcp sport }}; add rule ip loss o tcp sport {port} tcp dport @ports drop'")
    return lambda: cluster.namespaces[name].run_shell("nft delete table ip loss")


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.namespaces["sat-001"].run_shell("echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
        listener = cluster.listen_tcp("sat-001", 9000)
        listener.settimeout(20)
        start_pass(cluster)
        for round_index in range(3):
            pass_acknowledgements = drop_output_after_data(cluster, "sat-001", 9000)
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
                return True, f"crash {round_index + 1}: the command ran, and its stream is {stream['state']}, with {stream.get('in_doubt_bytes')} bytes in doubt"
        return False, "all 3 commands were reported delivered"


run_reproduction(reproduce_bug)
