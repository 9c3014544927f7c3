# `tidemark feed` printed another request ID than the payment had

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at e81c006, from an earlier tester's lead.

**How it showed.** `INV\2027\1` was printed as `INV\x5c2027\x5c1`, in JSON too. With that text `tidemark request` said "has not run", and a resend paid again.

**Cause.** The feed escaped IDs like keys, but the verbs that take an ID take it as it is.

**Fix.** An ID that is UTF-8 is printed as it is. Only control characters are still escaped, and only in the text form. Any other ID also has `request_id_base64`, as over HTTPS.

**Test.** `CommandsIT.theFeedPrintsARequestIdAsTheOtherVerbsTakeIt`, seen to fail without the fix.

**Cost.** None. Release 0.1.0 printed no request IDs there.
