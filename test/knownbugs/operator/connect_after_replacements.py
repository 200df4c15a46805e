"""Connections through a running `connect` must stay open through `replace-gateway` (O4, K23).

Trigger: the three gateways are replaced one at a time, and the user runs `profile refresh` after each step, as documented.
The control replaces only two.
"""
from deployment import *


def exchange_bytes(client, server, timeout_s):
    try:
        client.sendall(b"ping")
        server.settimeout(timeout_s)
        return server.recv(4) == b"ping"
    except OSError:
        return False


def run(d):
    d.start_cluster()
    d.apply_plan([("gs-1", "sat-1", 0, 3000)])
    listener = socket.create_server(("10.128.1.2", 7007))
    listener.settimeout(30)
    d.start_process("connect", "connect", "--forward", "2222=sat-1:7007", profile="bob.laptop")
    d.start_process("follower", "events", "--follow", profile="bob.laptop")
    time.sleep(3)
    client = socket.create_connection(("127.0.0.1", 2222))
    server, _ = listener.accept()
    require(exchange_bytes(client, server, 30), "the connection does not work")
    for number in (1, 2) if IS_CONTROL else (1, 2, 3):
        old, new = "gateway-%d" % number, "gateway-%d" % (number + 3)
        command = d.start_process("replace-" + old, "cluster", "replace-gateway", old, new, "127.0.0.%d" % (13 + number))
        require(wait_until(lambda: "has not started" in d.read_log("replace-" + old), 30), "replace-gateway did not add " + new)
        d.install_node(new)
        d.start_node(new)
        d.run_command("profile", "refresh", profile="bob.laptop")
        require(command.wait(120) == 0, d.read_log("replace-" + old))
        d.stop_processes(old, signal_number=signal.SIGTERM)
        d.run_command("profile", "refresh", profile="bob.laptop")
    is_open = exchange_bytes(client, server, 90)
    PayloadServer("10.128.1.2", 7000)
    stream_id = d.get_json("send", "sat-1:7000", "--wait", profile="bob.laptop", stdin=b"marker")["stream_id"]
    has_event = wait_until(lambda: stream_id in d.read_log("follower"), 10)
    return not is_open, "the connection carried bytes within 90 s: %s; events --follow printed a new event: %s (exit code %s); connect's last line: %s" % (
        is_open, bool(has_event), d.processes["follower"].poll(), d.read_log("connect").strip().splitlines()[-1])


run_scenario(run)
