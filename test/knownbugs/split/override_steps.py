"""The steps of docs/storage.md#when-recovery-blocks, shared by the override scripts."""
from deployment import *


def stop_third_gateway(d):
    """Stops gateway-3, so that only gateway-1 and gateway-2 hold later commits."""
    d.run_command("cluster", "safe-to-stop", "gateway-3", "--wait")
    time.sleep(1)
    d.stop_processes("gateway-3", signal_number=signal.SIGTERM)
    time.sleep(3)


def override_recovery(d):
    """Loses gateway-1, restarts gateway-2 on an empty disk, starts gateway-3, and overrides on both."""
    d.stop_processes("gateway-1", "gateway-2", "gateway-3")
    shutil.rmtree(d.get_path("data", "gateway-2"))
    d.run_command("cluster", "write-config", "gateway-2", "--offline")
    d.install_node("gateway-2")
    for name in ("gateway-2", "gateway-3"):
        d.start_node(name)
    time.sleep(5)
    for _ in range(3):
        for name in ("gateway-3", "gateway-2"):
            log("override-recovery", name, d.run_command("cluster", "override-recovery", name, check=False).text)
        if wait_until(lambda: d.call_api("GET", "/v1/queues", host="127.0.0.13")[0] == 200, 15):
            return
    raise SetupError("the override did not resume the cluster: %s" % d.list_problems())


def send_command(d, content, *flags, target="sat-1:7000"):
    return d.get_json("send", target, *flags, profile="alice.laptop", stdin=content)["stream_id"]


def describe_stream(d, stream_id):
    result = d.run_command("stream", "show", stream_id, "--json", profile="alice.laptop", check=False)
    if result.returncode != 0:
        return {"state": result.text}
    stream = json.loads(result.stdout)
    return {key: stream.get(key) for key in ("state", "reason", "saved_bytes", "delivered_bytes", "in_doubt_bytes")}
