set terminal svg size 1140,420 font "sans,12" background "white"
set output "grid.svg"
set datafile separator tab
set grid
set key below
set logscale y
set yrange [0.5:100000]
set xlabel "seconds; each fault begins at its name"
set ylabel "pins in each second, ms"
plot "grid-series.tsv" skip 1 using 1:3 with lines title "p99", \
     "" skip 1 using 1:2 with lines title "median", \
     "" skip 1 using 1:(strcol(5) eq "-" ? NaN : 100000) with impulses linecolor "gray" notitle, \
     "" skip 1 using 1:(strcol(5) eq "-" ? NaN : 80000):5 with labels right rotate offset 1,0 notitle, \
     50 with lines dashtype 2 linecolor "black" notitle
