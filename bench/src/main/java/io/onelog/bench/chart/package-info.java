/** SVG charts of reports and comparisons. */
@NullMarked
package io.onelog.bench.chart;

import org.jspecify.annotations.NullMarked;
