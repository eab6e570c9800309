// The parts of the API's documents that the console reads. Only the type checker uses this file.

type CounterName =
  | "cpu_ms"
  | "mqtt_publishes"
  | "mqtt_deliveries"
  | "appended_records"
  | "kafka_produced_bytes"
  | "kafka_fetched_bytes";
type GaugeName = "mqtt_connections" | "kafka_connections" | "pending_deliveries";
type HistogramName = "acknowledgment_latency_counts" | "delivery_latency_counts";

type Load = Record<CounterName | GaugeName | "uptime_ms" | "disk_total_bytes" | "disk_free_bytes", number> &
  Record<HistogramName, number[]>;

interface ClusterNode {
  id: number;
  state: string;
  roles: string[];
  is_controller: boolean;
  is_demoted: boolean;
  rack: string;
  incarnation: number;
  build: string;
  cluster_address: string;
  replica_count: number;
  leader_count: number;
  stored_bytes: number | null;
  load: Load | null;
}

interface Stream {
  name: string;
  template: string;
  state: string;
  record_count: number | null;
  size_bytes: number | null;
}

interface Shard {
  stream: string;
  index: number;
  state: string;
  leader: number | null;
  replicas: number[];
  isr: number[];
  start_offset: number | null;
  end_offset: number | null;
  size_bytes: number | null;
  lagging: { node: number; lag_bytes: number | null }[];
  retention_hold: object | null;
}

interface CatchUp {
  node: number;
  shard_count: number;
  remaining_bytes: number;
  total_bytes: number;
  bytes_per_second: number | null;
  remaining_seconds: number | null;
}

interface Group {
  id: string;
  members: object[];
  streams: string[];
  lag: number | null;
  held_records: number;
}

interface Overview {
  health: {
    status: string;
    cluster_id: string;
    answered_by: number;
    problems: { severity: string; message: string }[];
    warnings: { severity: string; message: string }[];
  };
  nodes: ClusterNode[];
  streams: Stream[];
  shards: Shard[];
  catch_up: CatchUp[];
  groups: { groups: Group[] } | null;
  latency_bounds_ms: number[];
}

interface PendingMessage {
  stream: string;
  shard: number;
  offset: number;
  qos: number;
  state: string;
  record: StoredRecord | null;
}

interface Bytes {
  text?: string;
  base64?: string;
}

interface StoredRecord {
  shard: number;
  offset: number;
  timestamp_ms: number;
  topic: string | null;
  key: Bytes | null;
  value: Bytes | null;
  is_truncated: boolean;
}

/** By shard index, an offset or the token of a search. */
type Offsets = Record<string, number | string>;

interface RecordPage {
  records: StoredRecord[];
  next_offsets: Offsets;
  is_at_end: boolean;
  unavailable_shards: number[];
}

/** A value of `onelog.presence` or `onelog.deliveries`. */
interface DeviceEvent {
  time_ms?: number;
  reason?: string;
  event?: string;
  gateway?: number;
  connection_id?: string;
  outcome?: string;
  reason_code?: number;
  stream?: string;
  shard?: number;
  offset?: number;
  end_offset?: number;
  correlation_data?: Bytes | null;
  published_at_ms?: number | null;
}

interface SessionPage {
  sessions: {
    client_id: string;
    is_connected: boolean;
    is_gateway_in_contact: boolean | null;
    connected_at_ms: number;
    disconnected_at_ms: number | null;
    pending_count: number;
    has_backlog: boolean;
  }[];
  next_after: string | null;
}

interface Session {
  client_id: string;
  is_connected: boolean;
  principal: string;
  credential: string;
  gateway_node: number | null;
  connected_at_ms: number;
  disconnected_at_ms: number | null;
  expiry_seconds: number;
  will_topic: string | null;
  subscriptions: { filter: string; qos: number }[];
  pending_count: number;
  pending: PendingMessage[];
  expired_count: number;
  backlog: object[];
}
