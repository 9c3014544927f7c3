# Parsing a call's arguments once

**Decided:** one scan gives both the fingerprint and the record. Jackson still defines the rules, and gets everything unusual and every error.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** In a profile of `ExecutorBench`, binding a call's JSON was 25% of a run, and parsing it again for the
fingerprint 13%. Binding one transfer left 10 KB of garbage. Most of that is a new Jackson factory for each document, which
keeps senders from filling a shared table of names. [An earlier page](executor-cost.md) had judged the gain too small for a second
parser on the path of money.

| Option | Judgement |
| --- | --- |
| Share Jackson's factory, without its table of names | The fingerprint's parser already did that, and still took 1.7 µs and 2.9 KB |
| Bind and fingerprint in the same pass, as first planned | A record's constructor is the application's code. It would run before the request ID is looked up, and for resends too |
| Generate a class for each record | Not built. Reflection is 2% of a run, and the client library must run on Java 17 |
| **Scan once into tokens, then fingerprint and bind from those** (6a269cb7) | The scan needs no catalog and runs no application's code, so a run's steps keep their order |

## Why a second parser is safe enough

The fast path never refuses anything. It either gives a value, or gives up, and Jackson then reads the same bytes. So no
message can change, and the only possible fault is to accept too much or to bind wrongly. It asks Jackson for the fields' names and
order, and for each enum constant's spelling. A type with any annotation but a renaming is left to Jackson whole.

`JsonFastPathTest` compares values, written bytes and messages on 60,000 random documents, in all three ways of
reading. `FrozenFingerprintsTest` compares 50,000 fingerprints with a copy of release 0.2.0's code. Each failed when a fault was planted: a repeated
name in a skipped field, and one constant of the hash.

The price is that a constructor which throws runs twice.

## Figures

Each step by itself, in a loop over 4,096 transfers with messages of 200 characters. Old and new ran side by side, three times, on
eight cores of a shared 32-core virtual machine.

| Step | c013733b, ns | Garbage | New, ns | Garbage |
| --- | --- | --- | --- | --- |
| Bind | 1,889; 2,040; 3,095 | 10,100 B | 310; 343; 575 | 736 B |
| Fingerprint | 1,679; 1,874; 1,980 | 2,940 B | 317; 323; 491 | 224 B |
| Write | 500; 518; 799 | 944 B | 471; 474; 768 | 368 B |
| Pack, date and hash a request ID | 102; 104; 114 | 136 B | 62; 66; 75 | 120 B |
| The ledger's own code for a transfer | 358; 377; 705 | 1,296 B | 264; 265; 295 | 1,216 B |

The first two new figures each include the scan, which a run makes only once. A run thus saves about 3.3 µs and 12 KB, and spends
about 0.6 µs here, where one pass over 400 bytes and five strings should take 0.2. What remains is the frozen hash, which widens
each text to UTF-16 and is applied 21 times, and the strings that the record must have.

## Wrong guesses

- **Writing gains little.** Jackson's generator was never slow. The table's version counted on the compiler to drop a loop that checks
  a one-byte string for wide characters. It does not, and the loop led the profile. A vectorised copy and comparison
  replaced it. That took 367 and 497 ns in two single runs on busy cores, and makes one more copy of each long string.
- Request IDs were suspected of much, and cost 0.1 µs.

`ledger.batch` keeps its calls' arguments as text through an annotation, so its outer document still goes to Jackson.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [procedures.md](../docs/procedures.md), "Procedures":

- A field of type `Object` or `Number` gets a fraction as a `Double`, or as a `BigDecimal` if a `Double` would round it. A record's constructor and accessors may run twice for one document. Arguments and rows are read several times faster if their records have no Jackson annotation but `@JsonProperty`, and hold only strings, `int`, `long`, `double`, `boolean`, `BigDecimal`, times, IDs, bytes and enums, or records, lists, sets and maps by string of those.
