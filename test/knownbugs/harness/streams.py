"""Sends and inspects streams."""
import contextlib
import json
import os
import socket

from harness.script import SetupError, require_result


class ApiClient:
    """One persistent API connection."""

    def __init__(self, cluster, account="a1", gateway="gateway-1", timeout_s=60):
        self.connection = cluster.connect_api(gateway, timeout_s)
        self.headers = {"Authorization": "Bearer " + cluster.profiles[account]["token"]}

    def write_request(self, method, path, body=None):
        self.connection.request(method, "/v1/" + path, json.dumps(body).encode() if isinstance(body, dict) else body, self.headers)

    def read_response(self):
        response = self.connection.getresponse()
        data = response.read()
        return response.status, json.loads(data) if "application/json" in response.getheader("Content-Type", "") else data

    def require_api(self, method, path, body=None):
        self.write_request(method, path, body)
        status, content = self.read_response()
        require_result(status // 100 == 2, f"{method} {path} returned {status}: {content}")
        return content

    def send_stream(self, data, is_final=True, **fields):
        stream_id = self.require_api("POST", "streams", {"target": "sat-001", "port": 9000} | fields)["stream_id"]
        self.require_api("PUT", f"streams/{stream_id}/data?final={str(is_final).lower()}", data)
        return stream_id


def send_stream(cluster, data, account="a1", gateway="gateway-1", **options):
    api_client = ApiClient(cluster, account, gateway)
    with contextlib.closing(api_client.connection):
        return api_client.send_stream(data, **options)


def get_stream(cluster, stream_id, account="a1", gateway=None):
    status, stream = cluster.call_api(account, "GET", "streams/" + stream_id, gateway=gateway)
    if status != 200:
        raise SetupError(f"GET streams/{stream_id}: {status} {stream}")
    return stream


def queue_downlink(cluster, byte_count):
    connection = cluster.namespaces["sat-001"].create_socket()
    connection.connect((cluster.get_device_address("a1"), 9000))
    connection.sendall(os.urandom(byte_count))
    connection.shutdown(socket.SHUT_WR)
    return connection


def count_downlink_bytes(cluster):
    return sum(queue["downlink_bytes"] for queue in cluster.call_api("operator", "GET", "queues")[1]["queues"])
