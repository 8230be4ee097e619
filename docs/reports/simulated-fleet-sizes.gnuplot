# Run in this directory: gnuplot simulated-fleet-sizes.gnuplot
set terminal svg size 1280,560 font "sans,12" background "white"
set output "simulated-fleet-sizes.svg"
set datafile separator tab
set key autotitle columnhead bottom right
set style data linespoints
set logscale x
set xrange [700:140000]
set xtics ("1k" 1000, "5k" 5000, "20k" 20000, "100k" 100000)
set xlabel "devices"
set yrange [0:*]
set grid
set multiplot layout 2,4 title "steady, 120 s, simulated"
array titles = ["Catch-up excess, s", "Live delivery, ms", "Save, ms", "Median traffic, KB/s"]
do for [panel = 1:4] {
  set title titles[panel]
  plot for [column = 2 * panel:2 * panel + 1] "simulated-fleet-sizes.tsv" using 1:column
}
set key center right
set title "Overlay"
plot for [column = 11:12] "simulated-fleet-sizes.tsv" using 1:column
set title "Median laptop's new links per minute"
plot "simulated-fleet-sizes.tsv" using 1:10 notitle
set key top left
set title "Median protocol heap, KB"
plot for [column = 14:16] "simulated-fleet-sizes.tsv" using 1:column
unset multiplot
