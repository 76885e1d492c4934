# No answer about archive tiers counted as none

- **Status:** fixed
- **Tests:** `TestAnUnansweredQuestionAboutArchiveTiersIsNoPass` in `internal/store/s3`
- **Cost:** `doctor` fails for a role without `s3:GetIntelligentTieringConfiguration`, if a rule uses that class.
- **Found by:** A model that tested cb26539d.

## How it showed

After a 403, a 503 or a first page with nothing on it, a rule for Intelligent-Tiering passed. One 503 also cleared the problem on a node.

## What caused it

The function returned only a boolean.

## How it was fixed

`CheckRules` has three outcomes: harm, none, and `ErrUnknownRules`. `doctor` fails on the last, and names the right. A node keeps its last result. Pages are followed. A known harm outranks an unknown. A 501 counts as none, since such a store has no tiers.
