# A session's record could outgrow the link between exits

**Found by** an independent tester, a model, by reading.

**Cause.** While a standby left a record unanswered, every stream that ended was added to the next one. After 131,072 that was too long for the link, and would have ended each new link too.

**Fix.** After 32,768 the copy starts afresh, with only the streams that are open.

**Test.** `TestStreamsThatEndWhileARecordIsUnansweredMakeNoRecordTooLong`.
