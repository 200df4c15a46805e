"""Reply bytes that count as delivered must reach the tool, also if `connect` is stopped (C4, C5, C7, K24).

Trigger: SIGTERM to `connect` while a tool reads a reply of 12 MB at 1 MB/s. The control leaves `connect` running.
"""
from floating import *

REPLY_BYTES = 12_000_000


def run_download(deployment):
    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)], downlink_bps=200_000_000)
    serve_payload(7000, lambda connection: connection.makefile("rb").read() and connection.sendall(bytes(REPLY_BYTES)))
    process = deployment.start_process("connect", "connect", "--forward", "2000=sat-1:7000", profile="alice.laptop")
    require(wait_until(lambda: "using" in deployment.read_log("connect"), 20), "connect did not start")
    connection, byte_count, end, is_stopped = socket.create_connection(("127.0.0.1", 2000), 60), 0, "FIN", IS_CONTROL
    connection.sendall(b"dump\n")
    connection.shutdown(socket.SHUT_WR)
    try:
        while data := connection.recv(50_000):
            byte_count += len(data)
            time.sleep(len(data) / 1e6)
            if byte_count > 3_000_000 and not is_stopped:
                is_stopped = True
                process.terminate()
    except ConnectionResetError:
        end = "RST"
    time.sleep(3)
    stream = deployment.get_json("stream", "list", profile="alice.laptop")["streams"][0]
    remainder = deployment.run_command("stream", "read", stream["stream_id"], profile="alice.laptop", check=False)
    lost_bytes = REPLY_BYTES - byte_count - len(remainder.stdout)
    return lost_bytes > 0, (f"the tool got {byte_count} bytes and a {end}; reply_delivered_bytes is {stream['reply_delivered_bytes']}; stream read gave "
                            f"{len(remainder.stdout)} (exit {remainder.returncode}); {lost_bytes} are lost; connect's exit code: {process.poll()}")


run_scenario(run_download)
