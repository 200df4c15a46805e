"""B5, C23: `downlink_limit_bytes` pauses the uplink on board, and a payload that serves one connection at a time then gets no further byte.

With a limit of 8 MiB, an upload of 4 MiB is in progress when 32 of 384 KiB with a higher priority follow. --control uses the default limit.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, spacecraft_settings=None if is_control else {"downlink_limit_bytes": 8 << 20}) as cluster:
        listener, lengths = cluster.listen_tcp("sat-001", 7000), []
        commands = RecordingServer(cluster, "sat-001", 7001)

        def serve_connections():
            for _ in range(33):
                with listener.accept()[0] as connection:
                    lengths.append(0)
                    while chunk := connection.recv(1 << 16):
                        lengths[-1] += len(chunk)

        start_thread(serve_connections)
        plan_passes(cluster, [(0, 600)], uplink_bps=8_000_000)
        time.sleep(2)
        stream_ids = [send_stream(cluster, bytes(4 << 20), priority="bulk")]
        require_value(wait_until(lambda: lengths, 10), "the first upload was not connected")
        stream_ids += [send_stream(cluster, bytes(384 << 10)) for _ in range(32)]
        is_delivered = wait_until(lambda: sum(lengths) == 16 << 20, 60)
        stream_ids.append(send_stream(cluster, b"restart the server", port=7001, priority="expedited"))
        wait_until(lambda: any(entry["end"] for entry in commands.connections), 15)
        states = [get_stream(cluster, stream_id)["state"] for stream_id in stream_ids]
        return not is_delivered, (f"after up to 60 s of a pass that needs 18 s, the server has read {sum(lengths)} bytes on {len(lengths)} connections; a later expedited command gave {[entry['data'] for entry in commands.connections]}; "
                                  f"{states.count('delivered')} of {len(states)} streams are delivered; event kinds {sorted({event['kind'] for event in cluster.list_events('a1')})}")


run_reproduction(reproduce_bug)
