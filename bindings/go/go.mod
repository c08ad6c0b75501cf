module vsrlog

go 1.23
