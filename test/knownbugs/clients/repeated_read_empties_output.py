"""A repeated command must not destroy the only copy of a reply (K3, K5).

Trigger: `stream read ID --release -o FILE` runs twice. With --send, a keyed `send -o FILE` is repeated after its reply's deadline.
The control runs the command once.
"""
import pathlib

from floating import *


def run_repeat(deployment):
    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)])
    PayloadServer(PAYLOAD_ADDRESS, 7000)
    stream = deployment.get_json("send", "sat-1:7000", "--wait", stdin=b"dump", profile="alice.laptop")
    is_send = "--send" in sys.argv
    command = ["send", "sat-1:7000", "--idempotency-key", "dump-1", "--lifetime", "5s"] if is_send else ["stream", "read", stream["stream_id"], "--release"]
    result = deployment.run_command(*command, "-o", "reply", stdin=b"dump", profile="alice.laptop")
    output = pathlib.Path(deployment.get_path("reply"))
    require(output.read_bytes() == b"ok\n", "the first command wrote no reply")
    if not IS_CONTROL:
        time.sleep(10 * is_send)
        result = deployment.run_command(*command, "-o", "reply", stdin=b"dump", profile="alice.laptop", check=False)
    return output.read_bytes() != b"ok\n", f"the file has {output.read_bytes()} after {result.text}"


run_scenario(run_repeat)
