"""The --after example of docs/commands.md runs its command if the first `send` fails without output, because an empty ID is ignored (K4).

--control passes the ID of a stream that is not delivered.
"""
from harness import *


def check_after():
    server = RecordingServer()
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 50_000_000)], {"sat-001:9001": server.port}) as cluster:
        first = cluster.engineer.run_command("send", "sat-001:9000", __file__ if IS_CONTROL else cluster.get_path("missing.bin"), "--json")
        stream_id = json.loads(first.stdout)["stream_id"] if first.stdout else ""
        second = cluster.engineer.run_command("send", "sat-001:9001", "--after", stream_id, stdin=b"activate\n")
        time.sleep(6)
        received = [bytes(record["data"]) for record in server.connections]
        return bool(received), f"the first send exited {first.returncode}; send --after {stream_id!r} exited {second.returncode}; the payload received {received}"


run_check(check_after)
