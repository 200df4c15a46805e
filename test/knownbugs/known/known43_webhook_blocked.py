"""K42: an endpoint that answers one event with 400 gets no later event, and loses them without notice after the retention.

The 33 days pass by a restart of all nodes with simulation.wall_clock_offset_ns. The webhook process restarts too, and the endpoint then accepts everything.
--control accepts every event from the start.
"""
import base64
import http.server

from netcluster import *


def reproduce_bug(is_control):
    accepted, refused_ports = [], set() if is_control else {1001}

    class EndpointHandler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_POST(self):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if event.get("port") not in refused_ports:
                accepted.append(event)
            self.send_response(400 if event.get("port") in refused_ports else 200)
            self.end_headers()

    with Cluster(station_count=1, fleet_settings={"certificate_lifetime_s": 365 * 86400}) as cluster:
        with cluster.core.enter_namespace():
            start_thread(http.server.ThreadingHTTPServer(("127.0.0.1", 8000), EndpointHandler).serve_forever)
        json.dump({"state_directory": "state", "endpoints": [{"customer": "alpha", "url": "http://127.0.0.1:8000/", "secret": base64.b64encode(bytes(32)).decode()}]},
                  open(cluster.directory + "/webhooks.json", "w"))
        cancel_stream = lambda port: cluster.call_api("a1", "POST", f"streams/{send_stream(cluster, b'x', port=port)}/cancel")
        count_later = lambda: len({event["port"] for event in accepted if 1001 < event.get("port", 0) < 2000})
        webhook = cluster.start_command("operator", "webhook", "--config", "webhooks.json")
        for port in range(1000, 1012):
            cancel_stream(port)
            require_result(wait_until(lambda: accepted, 20), "the first event was not posted")
        wait_until(lambda: count_later() == 10, 60)
        early_count = count_later()
        webhook.terminate()
        for day_count in 2, 35:
            for name in cluster.gateways:
                cluster.stop_node(name)
            for name in cluster.gateways:
                edit_config(cluster, name, lambda config: config["simulation"].update(wall_clock_offset_ns=day_count * 86400 * 10**9))
                cluster.start_node(name)
            require_result(wait_until(lambda: cluster.call_api("a1", "GET", "queues")[0] == 200, 40), "the gateways did not restart")
            cancel_stream(2000 + day_count)
            time.sleep(20)
        refused_ports.clear()
        cluster.start_command("operator", "webhook", "--config", "webhooks.json")
        require_result(wait_until(lambda: any(event.get("port") == 2035 for event in accepted), 30), "the newest event was not posted")
        kinds = sorted({event["kind"] for event in accepted})
        return count_later() < 10 and kinds == ["cancelled"], f"of 10 later events, {early_count} were posted within 60 s, and {count_later()} after 35 days; posted kinds: {kinds}"


run_reproduction(reproduce_bug)
