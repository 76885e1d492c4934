set terminal svg size 760,320 font "sans,12" background "white"
set grid
set key top left

set output "rates.svg"
set xlabel "references a second"
set ylabel "p99 of the slower grant, ms"
set logscale y
set key top right
set yrange [10:300]
plot for [i=0:3] "rates.tsv" index i using 1:($2 > $3 ? $2 : $3) with linespoints title word("3 3 6 12", i+1)." machines", \
     50 with lines dashtype 2 linecolor "black" title "the limit"

set output "200-million.svg"
set key top left
set xlabel "minutes: a node is killed at 14.0, one frozen at 19.5, one cut off at 21.2"
set ylabel "pins in each second, ms"
set yrange [1:10000]
plot "200-million.tsv" using ($1/60):4 with lines title "p99", "" using ($1/60):3 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "faults.svg"
set xlabel "seconds at 50,000 a second: frozen at 30, cut off at 69, killed at 110, rebuilt from 170"
plot "faults.tsv" using 1:3 with lines title "p99", "" using 1:2 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "rebuild.svg"
set xlabel "seconds at 50,000 a second: killed at 71, rebuilt from 92 to 154"
plot "rebuild.tsv" using 1:3 with lines title "p99", "" using 1:2 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "slow.svg"
set xlabel "seconds: 40 ms at 53, disk 98, CPU 143, 20% loss 188, 10 ms 233, killed 278, frozen 308, cut off 338, restarts 368"
plot "slow.tsv" skip 1 using 1:2 with lines title "p99", 50 with lines dashtype 2 linecolor "black" notitle

set output "six-faults.svg"
set xlabel "seconds: disk 65, delay 115, CPU 160, loss 205, cut off 250, frozen 285, killed 320, restarts 355, all killed 425"
plot "six-faults.tsv" skip 1 using 1:3 with lines title "p99", "" skip 1 using 1:2 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "six-failovers.svg"
set xlabel "seconds: clean restarts at 73 and 98, cut off at 123, killed at 153"
plot "six-failovers.tsv" skip 1 using 1:3 with lines title "p99", "" skip 1 using 1:2 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "six-final.svg"
set xlabel "seconds: disk 40, delay 75, CPU 110, loss 145, cut off 180, frozen 205, a clean restart 230"
plot "six-final.tsv" skip 1 using 1:3 with lines title "p99", "" skip 1 using 1:2 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "six-lost.svg"
set xlabel "seconds at 21,000 a second: a node is killed for good at 40, and rebuilds begin at 66"
plot "six-lost.tsv" skip 1 using 1:3 with lines title "p99", "" skip 1 using 1:2 with lines title "median", \
     50 with lines dashtype 2 linecolor "black" notitle

set output "machines.svg"
unset logscale y
set xlabel "catalog machines, 4 cores each"
set ylabel "references a second"
set xrange [0:13]
set yrange [0:62000]
plot "machines.tsv" using 1:4 with linespoints title "12c5768", \
     "" using 1:2 with linespoints title "cc98723", \
     "" using 1:3 with linespoints title "503ccc3", \
     15125*x/3 with lines dashtype 2 linecolor "black" title "in proportion"
