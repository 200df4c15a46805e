"""A loopback HTTP endpoint that records webhook posts."""
import base64
import http.server
import json
import threading


class WebhookEndpoint:
    def __init__(self, get_status=lambda event: 200):
        self.posts, self.get_status, endpoint = [], get_status, self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status = endpoint.get_status(event)
                endpoint.posts.append({"id": self.headers["Webhook-Id"], "event": event, "status": status})
                self.send_response(status)
                self.end_headers()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}/events"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


def start_webhook(cluster, operator, endpoint, customer):
    config_path = cluster.get_path("webhooks.json")
    with open(config_path, "w") as file:
        secret = base64.b64encode(bytes(range(32))).decode()
        json.dump({"state_directory": "webhook-state", "endpoints": [{"customer": customer, "url": endpoint.url, "secret": secret}]}, file)
    return cluster.start_process(operator.build_command("webhook", "--config", config_path), stderr=open(cluster.get_path("webhook.log"), "a"))
