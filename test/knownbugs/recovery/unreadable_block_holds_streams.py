"""On a single gateway, an unreadable payload keeps an intact later stream from being delivered in its pass.

strace fails each read of the first segment, which holds the first command, with EIO. --control injects no error. Requires strace.
"""
import os
import signal
import subprocess
import time

from harness import require_result, run_script, wait_until


def run_scenario(environment, is_control):
    environment.start_local_cluster([("gs-01", "sat-001", 6000, 6100, 2_000_000, 50_000_000), ("gs-01", "sat-002", 6200, 7200, 20_000_000, 50_000_000)], 1)
    gateway, engineer = environment.gateways[0], environment.engineer
    stream_ids = []
    for spacecraft, data in (("sat-001", b"first\n"), ("sat-002", bytes(80 << 20)), ("sat-001", b"second\n")):
        status, body = engineer.send_stream(gateway, spacecraft, 7, data, 60)
        require_result(status == 200, f"upload failed: {body}")
        stream_ids.append(body["stream_id"])
    environment.stop_node(gateway, signal.SIGTERM)
    environment.start_node(gateway)
    engineer.close_connections()
    require_result(wait_until(lambda: engineer.get_stream(gateway, stream_ids[0]).get("state"), 30), "the gateway did not restart")
    if not is_control:
        node = environment.nodes[gateway]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO",
                                   "-P", os.path.join(node["data_dir"], "0000000001.log"), "-p", str(node["pid"])])
        environment.children.append(tracer)
        time.sleep(2)
        require_result(tracer.poll() is None, "strace exited")
    environment.add_contact("gs-01", "sat-001", time.time() + 3, time.time() + 300)
    is_delivered = wait_until(lambda: engineer.get_stream(gateway, stream_ids[2]).get("state") == "delivered", 30)
    require_result(is_control or "cannot read a payload" in environment.read_log(gateway), "no read failed")
    return not is_delivered, f"the states of the two commands are {[engineer.get_stream(gateway, stream_ids[index]).get('state') for index in (0, 2)]}"


run_script(run_scenario)
