# users-3: the API dropped fields that it did not know

**Found by** a trial of 524804dc as an operator would use it.

**How it showed.** A request for an encrypted volume got 200, and a plain volume. A malformed body got plain text, where the API's description promises JSON.

**Fix.** One extractor refuses any unknown field, and one layer turns every plain refusal into JSON (`daemon/src/api/body.rs`).

**What we did not do.** `deny_unknown_fields` on each type would need no library, but every later type would have to remember it.

**Test.** `the_api_refuses_a_field_that_it_does_not_know_and_every_refusal_is_json`.
