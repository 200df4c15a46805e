"""P2: a modem that is slower than its adapter's configuration transmits after LOS.

Two `passvpn modem` adapters are configured for 256 kbit/s, and the station's modem reaches 128 kbit/s. An upload fills a pass of 20 s.
Expected: no frame is transmitted over 2 s after LOS. --control has a modem of 300 kbit/s.
"""
from mixedcluster import *

CONFIGURED_BPS = 256_000


def start_udp_adapter(cluster, client, port):
    """The adapter listens on `port`, and receives frames on port + 1. Returns the modem's socket."""
    modem = listen_udp(cluster, "radio-1", port + 2)
    start_adapter(cluster, client, port, protocol="udp", modem_address=f"127.0.0.1:{port + 2}", receive_address=f"127.0.0.1:{port + 1}",
                  frame_bytes=1504, uplink_bps=CONFIGURED_BPS, downlink_bps=CONFIGURED_BPS)
    return modem


def relay_frames(modem, receive_port, rate_bps, transmit_times):
    """The socket's receive buffer is the modem's queue."""
    idle_at = 0
    while frame := modem.recv(10_000):
        idle_at = max(idle_at, time.time() - 0.02) + len(frame) * 8 / rate_bps
        sleep_until(idle_at)
        modem.sendto(frame, ("127.0.0.1", receive_port))
        transmit_times.append(time.time())


def reproduce_bug(is_control):
    with create_cluster(station_count=1) as cluster:
        server, transmit_times = RecordingServer(cluster, "sat-001", 9000), []
        start_thread(relay_frames, start_udp_adapter(cluster, "gs-01", 7500), 7601, 300_000 if is_control else 128_000, transmit_times)
        start_thread(relay_frames, start_udp_adapter(cluster, "sat-001", 7600), 7501, 300_000, [])
        origin = cluster.plan_contacts([("gs-01", 6, 26, CONFIGURED_BPS, CONFIGURED_BPS), ("gs-01", 3000, 3600, CONFIGURED_BPS, CONFIGURED_BPS)])
        send_stream(cluster, bytes(2_000_000))
        sleep_until(origin + 36)
        require_result(server.connections and server.connections[0]["data"], "the pass delivered nothing")
        lateness_s = transmit_times[-1] - origin - 26
        return lateness_s > 2, f"the last frame was transmitted {lateness_s:.1f} s after LOS"


run_reproduction(reproduce_bug)
