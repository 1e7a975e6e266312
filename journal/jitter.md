# Cliffs, with the jitter of real processes
