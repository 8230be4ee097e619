# Run in this directory: gnuplot aged-store.gnuplot
set terminal svg size 1280,320 font "sans,12" background "white"
set output "aged-store.svg"
set datafile separator tab
set key bottom right
set logscale x
set xrange [15000:60000000]
set xtics ("0.03" 30000, "1" 1000000, "10" 10000000, "30" 30000000)
set xlabel "old messages, millions"
set yrange [0:*]
set grid
set multiplot layout 1,4
array titles = ["Start, s", "Catch-up of 36,000 messages, s", "Restart after a kill, s", "Peak RSS, MiB"]
do for [panel = 1:4] {
  set title titles[panel]
  plot for [cold = 0:1] "aged-store.tsv" skip 1 using 1:($2 == cold ? column(panel + 2) : NaN) \
    title (cold ? "cold cache" : "warm cache")
}
unset multiplot
