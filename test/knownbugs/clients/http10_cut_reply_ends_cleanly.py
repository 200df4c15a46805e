"""A read of a reply must end cleanly only at the payload's FIN (K33).

Trigger: the request uses HTTP/1.0, as nginx's proxy_pass does by default, and the payload resets its connection. The control uses HTTP/1.1.
"""
from floating import *


def serve_partial_reply(connection):
    connection.makefile("rb").read()
    connection.sendall(b"first half")
    time.sleep(2)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def run_read(deployment):
    deployment.start_cluster()
    deployment.apply_plan([("gs-1", "sat-1", 0, 600)])
    serve_payload(7000, serve_partial_reply)
    stream = deployment.get_json("send", "sat-1:7000", stdin=b"dump", profile="alice.laptop")
    with open(deployment.get_profile("alice.laptop")) as file:
        token = json.load(file)["token"]
    result = subprocess.run(["curl", "-sS", "--fail", "--max-time", "30", "--noproxy", "*", "--no-alpn", "--http1.1" if IS_CONTROL else "--http1.0",
                             "--cacert", deployment.get_path("etc", "gateway-1", "ca.pem"), "--connect-to", "::127.0.0.11:7443",
                             "-H", "Authorization: Bearer " + token, f"https://gateway-1/v1/streams/{stream['stream_id']}/reply"], capture_output=True, check=False)
    require(result.stdout or result.returncode == 22, f"curl got no response: {result.stderr}")
    return result.returncode == 0, f"curl exited {result.returncode} with {result.stdout + result.stderr}"


run_scenario(run_read)
