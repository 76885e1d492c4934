# Starting a fork
