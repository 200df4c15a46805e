// The fields of api/openapi.json that the dashboard reads.
declare namespace API {
  interface NodeStatus { name: string; is_reachable: boolean }
  interface Problem { code: string; severity: "warning" | "error"; message: string; remedy?: string }
  interface GroupStatus { group: number; leader: string; replicas: string[]; local_state?: string }
  interface RecorderStatus extends NodeStatus { reported_at?: string; held_bytes: number; used_bytes: number; limit_bytes: number; rate_bps: number; estimated_handover?: string }
  interface Recording { recorder: string; bytes: number; is_cut_off: boolean; estimated_handover?: string }
  interface Status {
    gateway: string; time: string; is_healthy: boolean; problems: Problem[]; plan_version: number; plan_horizon?: string;
    gateways?: NodeStatus[]; stations?: NodeStatus[]; recorders?: RecorderStatus[]; groups?: GroupStatus[];
  }
  interface Route {
    spacecraft: string; station: string; contact_id: string; is_selected: boolean; expires_at: string;
    uplink_bps: number; downlink_bps: number; is_transmitting?: boolean; is_silent?: boolean;
  }
  interface RouteList { routes: Route[] }
  interface RouteExplanation { spacecraft: string; is_reachable: boolean; cause: string; explanation: string }
  interface Spool { station: string; staged_bytes: number; is_cut_off: boolean }
  interface QueueUsage { customer: string; stream_count: number }
  interface Queue {
    spacecraft: string; limit_bytes: number; uplink_bytes: number; downlink_bytes: number; outbox_bytes: number;
    estimated_drain?: string; customers: QueueUsage[];
    spools?: Spool[]; recordings?: Recording[];
  }
  interface QueueList { queues: Queue[] }
  interface Interval { start: string; end: string }
  interface Shortfall { cause: string; message: string; uplink_bytes: number; is_fault: boolean }
  interface PassReport {
    contact_id: string; spacecraft: string; station: string; state: string; start: string; end: string; locks: Interval[];
    planned_uplink_bytes: number; uplink_bytes: number; downlink_bytes: number; uplink_yield?: number;
    shortfalls: Shortfall[]; leader_change_count: number; staged_bytes?: number; autonomous_periods?: Interval[]; recordings?: Recording[];
  }
  interface PassReportList { reports: PassReport[]; is_truncated: boolean }
  interface Pass { spacecraft: string; stations: string[]; start: string; end: string; free_uplink_bytes: number; silent_stations?: string[] }
  interface PassList { passes: Pass[]; is_truncated: boolean }
  interface Event {
    time: string; kind: string; reason?: string; stream_id?: string; spacecraft: string; port: number; engineer: string;
    saved_bytes: number; delivered_bytes: number; count: number; path?: string;
  }
  interface EventList { events: Event[] }
  interface Stream {
    stream_id: string; state: string; engineer: string; label?: string; port: number; priority: string;
    saved_bytes: number; delivered_bytes: number; deadline?: string; estimated_delivery: string | null;
  }
  interface StreamList { streams: Stream[]; is_truncated: boolean }
  interface JobTarget { target: string; stage?: number; state: string; message?: string; uplink_bytes: number; delivered_bytes: number; estimated_delivery: string | null }
  interface Job { job_id: string; operation: string; engineer?: string; created_at: string; path: string; rollout?: Rollout; targets: JobTarget[] }
  interface Rollout { state: string; reason?: string; max_failures: number; stage_sizes: number[] }
  interface JobList { jobs: Job[] }
  interface Position { name: string; track: number[][] }
  interface PositionList { time: string; step_s: number; stations: Position[]; spacecraft: Position[] }
}
