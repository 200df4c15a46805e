"""An interrupted `send` without a key must end `truncated`, with a RST to the payload (K3, C9).

Trigger: SIGHUP, as when a terminal or ssh session closes. The control sends SIGTERM.
"""
from floating import *


def run_hangup(deployment):
    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)])
    server = PayloadServer(PAYLOAD_ADDRESS, 7000)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    process = deployment.processes["send"] = subprocess.Popen([PASSVPN, "send", "sat-1:7000"], env=deployment.build_environment("alice.laptop"), stdin=subprocess.PIPE)
    process.stdin.write(bytes(1000))
    process.stdin.flush()
    require(wait_until(lambda: server.connections and server.connections[0]["data"], 30), "nothing was delivered")
    process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
    end = wait_until(lambda: server.connections[0]["end"], 30)
    time.sleep(1)
    stream = deployment.get_json("stream", "list", profile="alice.laptop")["streams"][0]
    return stream["state"] != "truncated", f"send exited {process.wait(10)}; the stream is {stream['state']}; the payload's connection ended with {end}"


run_scenario(run_hangup)
