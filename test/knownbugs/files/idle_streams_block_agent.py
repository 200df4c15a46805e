"""Streams without a request fill the agent's accept limit, a quarter of RLIMIT_NOFILE, and a pull then hangs. --control raises RLIMIT_NOFILE."""
import http.client
import ssl

from harness import *


def open_empty_streams(cluster, stream_count):
    profile = json.loads(read_file(cluster.description["engineer_profile"]))
    context = ssl.create_default_context(cadata=profile["ca_certificate"])
    context.check_hostname = False
    connection = http.client.HTTPSConnection(profile["gateways"][0]["api_url"].removeprefix("https://"), context=context, timeout=30)
    for _ in range(stream_count):
        connection.request("POST", "/v1/streams", json.dumps({"target": "sat-001", "port": 7070}), {"Authorization": "Bearer " + profile["token"]})
        response = connection.getresponse()
        body = response.read()
        if response.status != 200:
            raise SetupError(f"POST /v1/streams returned {response.status}: {body}")


def check_pull():
    with Cluster() as cluster:
        cluster.attach_tun_payload()
        cluster.start_agent(["prlimit", f"--nofile={4096 if IS_CONTROL else 1024}"])
        write_file(os.path.join(cluster.payload_directory, "log"), b"content")
        open_empty_streams(cluster, 300)
        time.sleep(5)
        cluster.run_cli("pull", "sat-001:log", "log", timeout_s=20)
        content = read_file(cluster.get_path("log"))
        return content != b"content", f"beside 300 streams without a request, a pull stored {content} in 20 s"


enter_private_namespaces()
run_script(check_pull)
