# Keys that are replaced late

**How it showed.** A `credential_process` played a role whose keys had six minutes left. New URLs lasted 315 s, and not the promised 40 minutes. `status` exited with 0.

**Cause.** `store/s3/credentials.go` expects new keys at half their life, and reports only keys that have all but ended. EC2 promises new keys just five minutes before the old ones end. How late it really is has not been measured.

**What is left.** All of it. A report when a refresh leaves under 20 minutes would make it visible. Only signing with an assumed role keeps the 40 minutes.
