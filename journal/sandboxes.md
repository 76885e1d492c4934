# Sandboxes

A sandbox is a row with one writer and a sequence of checkpoints. It stays switched off while a restore or a forced start can take that sequence back.
