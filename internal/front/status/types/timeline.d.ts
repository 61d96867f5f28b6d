// The parts of timeline.json that the page reads. serveTimeline in server.go makes it.

interface Timeline {
  status: Status;
  summary: Summary;
  samples: Sample<string>[] | null;
  used: number;
  app?: App;
  domestic?: string;
}

interface Status {
  time: string;
  state: string;
  detail: string;
  resume_by?: string;
  streams: number;
  bytes_sent: number;
  bytes_received: number;
  rtt_ns: number;
  loss: number;
  gate: { limit: number; recent: string[] | null; next?: string };
  carriers: Carrier[] | null;
}

interface Carrier {
  id: number;
  relay: string;
  kind: string;
  state: string;
  reason?: string;
  throttled?: boolean;
  rtt_ns: number;
  loss: number;
  bytes_sent: number;
  bytes_received: number;
  history: { time: string; state: string }[] | null;
}

interface Summary {
  headline: string;
  detail: string;
  warning?: string;
  data_left?: string;
  days_left?: string;
}

// The time arrives as text, and the charts want milliseconds.
interface Sample<Time = number> {
  time: Time;
  sent: number;
  received: number;
  loss: number;
  dials: number;
  carried: Record<number, number>;
}

interface App {
  has_link: boolean;
  on: boolean;
  system_proxy: boolean;
  at_login: boolean;
  plain_tcp: boolean;
  no_dns_advice: boolean;
  domestic: boolean;
  language: string;
  proxy: string;
  displaced: boolean;
  link_refused: boolean;
  error: string;
  locked: boolean;
}
