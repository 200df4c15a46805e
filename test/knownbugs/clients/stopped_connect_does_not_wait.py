"""A stopped `connect` must wait up to 30 s for what its tools have sent, and exit 0 only if that is saved (K24, C3).

Trigger: the tunnel's packets are dropped for 4 s. Meanwhile a tool writes a command and closes, and `connect` gets SIGTERM.
--fin: the command is saved before the outage, and only the close is in it. --hangup: the outage lasts 0.7 s, and the signal is SIGHUP.
The control has an outage of 0.7 s, and SIGTERM.
"""
import sys

from floating import *

IS_HANGUP, IS_FIN_ONLY = "--hangup" in sys.argv and not IS_CONTROL, "--fin" in sys.argv and not IS_CONTROL


def run_stop(deployment):
    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)])
    server = PayloadServer(PAYLOAD_ADDRESS, 7000)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    process = deployment.start_process("connect", "connect", "--forward", "2000=sat-1:7000", profile="alice.laptop")
    require(wait_until(lambda: "using" in deployment.read_log("connect"), 20), "connect did not start")
    connection = socket.create_connection(("127.0.0.1", 2000), 60)
    connection.sendall(b"set mode safe\n" if IS_FIN_ONLY else b"set ")
    require(wait_until(lambda: server.connections and server.connections[0]["data"], 30), "nothing was delivered")
    run_shell("nft 'add table ip outage; add chain ip outage inbound { type filter hook input priority 0; }; add rule ip outage inbound udp dport 51820 drop'")
    threading.Timer(0.7 if IS_CONTROL or IS_HANGUP else 4, run_shell, ["nft delete table ip outage"]).start()
    connection.sendall(b"" if IS_FIN_ONLY else b"mode safe\n")
    connection.close()
    time.sleep(0.3)
    start = time.monotonic()
    process.send_signal(signal.SIGHUP if IS_HANGUP else signal.SIGTERM)
    exit_code, duration_s = process.wait(60), time.monotonic() - start
    time.sleep(8)
    stream, record = deployment.get_json("stream", "list", profile="alice.laptop")["streams"][0], server.connections[0]
    return (record["data"], record["end"]) != (b"set mode safe\n", "fin"), (
        f"connect exited {exit_code} after {duration_s:.1f} s; the payload got {bytes(record['data'])} with end {record['end']}; "
        f"the stream is {stream['state']}; last line: {deployment.read_log('connect').splitlines()[-1]}")


run_scenario(run_stop)
