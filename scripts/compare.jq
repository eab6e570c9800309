# The rows, the summary and the chart of scripts/compare.
#
# A row is: system, workload, rate, one cell per figure, gates. A cell is a number, "median/worst",
# or "-" if the figure was not measured.

def figure_names: ["acked/s", "per-cpu-s", "cores", "ack", "command", "consumer", "lag", "steal%"];

def format_header: ["system", "workload", "rate"] + figure_names + ["gates"] | join(" ");

# Keeps two decimals below 10, and one below 100.
def format_number:
  (if . < 10 then 100 elif . < 100 then 10 else 1 end) as $scale
  | (. * $scale | round) / $scale | tostring;

# Formats the JSON report of `onelog bench` as the cells and gates of a row.
def format_report:
  [ (.throughput | .readings_per_second, .readings_per_cpu_second, .broker_cores | format_number),
    (.latencies | .acknowledgment, .command, .consumer, .generator_lag
      | if .count > 0 then .p99_ms | format_number else "-" end),
    (.throughput.steal_percent | format_number),
    if .failed_gates == [] then "met" elif .failed_gates | index(["audit"]) then "audit" else "missed" end
  ] | join(" ");

def compute_median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;

# Reduces the cells of figure $name to its median and worst value, or to null if all are "-".
def reduce_cells($name):
  map(select(. != "-") | split("/") | map(tonumber))
  | if . == [] then null else {
      median: (map(first) | compute_median),
      worst: (map(last) | if $name == "acked/s" or $name == "per-cpu-s" then min else max end)
    } end;

# Reads raw lines, and returns one object per system, workload and rate.
def read_rows:
  [inputs | select(test("^\\S+ \\S+ [0-9]+( [-0-9./]+){8} \\S+$")) | split(" ")]
  | group_by([.[1], .[0], (.[2] | tonumber)])
  | map(. as $rows | {
      system: .[0][0],
      workload: .[0][1],
      rate: (.[0][2] | tonumber),
      figures: (figure_names | to_entries
        | map(. as {key: $index, value: $name} | {($name): ($rows | map(.[3 + $index]) | reduce_cells($name))})
        | add),
      gates: map(last)
    });

# Counts the runs that met the gates, and names an audit failure or an error.
def format_gates:
  ["\(map(select(. == "met")) | length)/\(length)"] + (. - ["met", "missed"] | unique) | join(",");

def format_summary:
  format_header,
  (.[] | [.system, .workload, (.rate | tostring)]
    + [.figures[figure_names[]] | if . then [.median, .worst | format_number] | join("/") else "-" end]
    + [.gates | format_gates] | join(" "));

# Draws the median p99 of $figure on a logarithmic axis, with a bar up to the worst run.
def draw_chart($figure):
  map(select(.figures[$figure]) | . + (.figures[$figure] | map_values([., 0.01] | max)))
  | if . == [] then error("no row has the figure '\($figure)'") else . end
  | {left: 70, right: 560, top: 40, bottom: 370} as $plot
  | ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"] as $colors
  | (map(.median) | min | log10 | floor) as $min_exponent
  | ((map(.worst) | max | log10 | floor) + 1) as $max_exponent
  | (map(.rate) | max) as $max_rate
  | ($max_rate / 8 | pow(10; log10 | floor) as $unit | first((1, 2, 5, 10) * $unit | select(. * 8 >= $max_rate))) as $rate_step
  | def scale_x: $plot.left + ($plot.right - $plot.left) * . / ($max_rate * 1.05) | round;
    def scale_y:
      $plot.bottom - ($plot.bottom - $plot.top) * (log10 - $min_exponent) / ($max_exponent - $min_exponent) | round;
    def draw_text($x; $y; $anchor): @html "<text x=\"\($x)\" y=\"\($y)\" text-anchor=\"\($anchor)\">\(.)</text>";
    def draw_series($index):
      "<g fill=\"\($colors[$index % ($colors | length)])\" color=\"\($colors[$index % ($colors | length)])\">",
      "<polyline fill=\"none\" stroke=\"currentColor\" stroke-width=\"2\" points=\"\(map("\(.rate | scale_x),\(.median | scale_y)") | join(" "))\"/>",
      (.[] | (.rate | scale_x) as $x
        | "<circle cx=\"\($x)\" cy=\"\(.median | scale_y)\" r=\"3.5\"/>",
          "<path stroke=\"currentColor\" d=\"M\($x) \(.median | scale_y)V\(.worst | scale_y)m-4 0h8\"/>"),
      ("\(.[0].system), \(.[0].workload)" | draw_text($plot.right + 15; $plot.top + 10 + 20 * $index; "start")),
      "</g>";
    "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 760 420\" font-family=\"sans-serif\" font-size=\"13\">",
    "<rect width=\"760\" height=\"420\" fill=\"white\"/>",
    ("\($figure) p99 in ms: median of runs, with a bar to the worst" | draw_text($plot.left; 22; "start")),
    ("offered readings/s" | draw_text(($plot.left + $plot.right) / 2; $plot.bottom + 40; "middle")),
    (pow(10; range($min_exponent; $max_exponent + 1)) | scale_y as $y
      | "<path stroke=\"#ddd\" d=\"M\($plot.left) \($y)H\($plot.right)\"/>",
        (format_number | draw_text($plot.left - 8; $y + 4; "end"))),
    (range(0; $max_rate + 1; $rate_step) | scale_x as $x
      | "<path stroke=\"#ddd\" d=\"M\($x) \($plot.top)V\($plot.bottom)\"/>",
        draw_text($x; $plot.bottom + 18; "middle")),
    (group_by([.workload, .system]) | to_entries[] | .key as $index | .value | draw_series($index)),
    "</svg>";
