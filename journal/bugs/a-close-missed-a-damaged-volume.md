# A close missed a damaged volume

In the promise check's `syncs`, with seed 67, a host lost power within 3 s of an open, which left that volume's record empty. The agent then called it `damaged-ID`.
A close with the old name and that very ID said that nothing was open, so the volume stayed, and so did its alert. A close that has an ID now looks under that name too.
