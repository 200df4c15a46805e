"""SOCKS5 must carry a UDP datagram that needs fragmentation (K23, C32).

Trigger: datagrams of 1,400 and 8,000 bytes. The control sends 1,392 bytes.
"""
from floating import *


def run_datagrams(deployment):
    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)])
    deployment.start_process("connect", "connect", profile="alice.laptop")
    require(wait_until(lambda: "using" in deployment.read_log("connect"), 20), "connect did not start")
    server, client = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    server.bind((PAYLOAD_ADDRESS, 9))
    server.settimeout(5)
    control = socket.create_connection(("127.0.0.1", 1080), 10)
    control.sendall(b"\5\1\0")
    control.recv(2)
    control.sendall(b"\5\3\0\1" + bytes(6))
    client.connect(("127.0.0.1", int.from_bytes(control.recv(10)[8:], "big")))
    sizes, received = [100, 1392] if IS_CONTROL else [100, 1400, 8000], []
    for size in sizes:
        client.send(b"\0\0\0\3\5sat-1\0\x09" + bytes(size))
        with contextlib.suppress(TimeoutError):
            received.append(len(server.recv(65536)))
    require(100 in received, "the first datagram did not arrive")
    return received != sizes, f"sent {sizes}; the payload got {received}; last line: {deployment.read_log('connect').splitlines()[-1]}"


run_scenario(run_datagrams)
