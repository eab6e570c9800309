# Draws the timeline of a report of `onelog bench --json` as SVG:
#   jq -r -f scripts/timeline.jq --arg title TEXT report.json >chart.svg

def left: 70;
def right: 620;
def panel_height: 130;
def max_points: 360;
def colors: ["#0072b2", "#d55e00", "#009e73", "#cc79a7"];

def draw_text($x; $y; $anchor): @html "<text x=\"\($x)\" y=\"\($y)\" text-anchor=\"\($anchor)\">\(.)</text>";

# Returns 1, 2 or 5 times a power of ten, so that at most $count steps reach the input.
def compute_step($count):
  (. / $count) as $least | pow(10; $least | log10 | floor) as $unit | first((1, 2, 5, 10) * $unit | select(. >= $least));

# Draws the input, an object of series with a value per second. A point of a long run shows the
# highest value of its seconds on a logarithmic axis, and their mean on a linear one.
def draw_panel($top; $caption; $logarithmic):
  with_entries(select(.value | max > 0))
  | (first(.[]) | length) as $seconds
  | ($seconds / max_points | ceil) as $width
  | map_values([range(0; $seconds; $width) as $start | .[$start:$start + $width]
      | if $logarithmic then max else add / length end])
  | ([.[][]] | max) as $max
  | (if $logarithmic then [pow(10; range(0; ([$max, 100] | max | log10 | ceil) + 1))]
     else ($max | compute_step(4)) as $step | [range(0; $max + $step; $step)] end) as $ticks
  | def scale_x: left + (right - left) * . / $seconds | round;
    def scale_y:
      (if $logarithmic then ([., 1] | max | log10) / ($ticks[-1] | log10) else . / $ticks[-1] end)
      | $top + panel_height * (1 - .) | round;
    ($caption | draw_text(left; $top - 8; "start")),
    ($ticks[] | scale_y as $y
      | "<path stroke=\"#ddd\" d=\"M\(left) \($y)H\(right)\"/>", (. * 100 | round / 100 | draw_text(left - 8; $y + 4; "end"))),
    (range(0; $seconds + 1; $seconds | compute_step(10)) | draw_text(scale_x; $top + panel_height + 16; "middle")),
    (to_entries | to_entries[] | .key as $index | .value
      | "<g fill=\"\(colors[$index])\" color=\"\(colors[$index])\">",
        "<polyline fill=\"none\" stroke=\"currentColor\" stroke-width=\"1.5\" points=\"\(
          .value | to_entries | map("\((.key + 1) * $width | scale_x),\(.value | scale_y)") | join(" "))\"/>",
        (.key | draw_text(right + 12; $top + 12 + 18 * $index; "start")),
        "</g>");

.timeline[:.plan.workload.warmup_seconds + .plan.workload.duration_seconds]
| def collect(value): map(value // 0);
  "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 780 590\" font-family=\"sans-serif\" font-size=\"12\">",
  "<rect width=\"780\" height=\"590\" fill=\"white\"/>",
  "<g font-size=\"15\">", ($title | draw_text(left; 22; "start")), "</g>",
  ({
    "readings acknowledged": collect(.counts.readings_acknowledged / 1000),
    connects: collect(.counts.connects / 1000),
    "MB scanned": collect(.counts.bytes_scanned / 1e6)
  } | draw_panel(55; "Per second; readings and connects in thousands"; false)),
  ({
    acknowledgment: collect(.latencies.acknowledgment.p99_ms),
    command: collect(.latencies.command.p99_ms),
    "ack, connected devices": collect(.latencies.connected_acknowledgment.p99_ms),
    "generator lag": collect(.latencies.generator_lag.p99_ms)
  } | draw_panel(235; "p99 of each second, ms"; true)),
  ({
    cores: collect((.usage.user_ticks + .usage.system_ticks) / 100),
    "GiB resident": collect(.usage.resident_bytes / pow(2; 30))
  } | draw_panel(415; "All Onelog processes"; false)),
  ("seconds, warm-up included" | draw_text((left + right) / 2; 582; "middle")),
  "</svg>"
