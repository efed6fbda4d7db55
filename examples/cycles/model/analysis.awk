# Pulls each member towards a made-up observation of every cell, by a Kalman gain from the ensemble's spread.
# It reads members/N/state.txt, writes restart.N.txt, and prints the spread.
BEGIN {
    for (m = 1; m <= members; m++)
        for (cells = 0; (getline value < ("members/" m "/state.txt")) > 0; cells++) x[m, cells] = value
    if (!cells) exit 1
    for (cell = 0; cell < cells; cell++) {
        mean = variance = 0
        for (m = 1; m <= members; m++) mean += x[m, cell] / members
        for (m = 1; m <= members; m++) variance += (x[m, cell] - mean) * (x[m, cell] - mean) / (members - 1)
        observed = 2 + (cell * 7 + cycle * 3) % 5
        for (m = 1; m <= members; m++)
            printf "%.17g\n", x[m, cell] + variance / (variance + 1) * (observed - x[m, cell]) > ("restart." m ".txt")
        spread += variance / cells
    }
    printf "cycle %d: the forecasts' variance is %.12g\n", cycle, spread
}
