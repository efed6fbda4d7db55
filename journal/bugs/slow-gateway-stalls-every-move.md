# One slow gateway stalled every job that moved from its site

Found by a model testing at scale. With one of two gateways at 1 MB/s, two jobs of 158 MB stood still for 21 and 45 s. With it dead, for 5 s.

**Cause.** A store's connections take the gateways in turn, and each was kept whatever its rate. A copy waited for its slowest chunk.

**Fix.** `store/stragglers.py`. A fetch that has had nothing for a second, and for eight times as long as the last one of its urgency took for
a message, loses its connection and is made again, up to three times. The fast connections survive and take over. The same jobs now stand still for 5 and 6 s.

**Options.** A store cannot tell which gateways a connection passes, since the first picks the second, so there is none to avoid by name.
Cancelling the fetch would leave its thread writing to the pack, whereas a closed connection fails only after that thread has ended.

**A lone copy** has no other fetch in the last 10 s to be compared with, and was still waited for. Where either site has a second gateway, it now goes by
the last large fetch however long ago, and by the last small one. At most three connections are ended on such a guess until some fetch finishes. So a link
that is really slow costs about 3 s, once, and then has its measure. A second fetch beside the first would lose nothing by a wrong guess, but would
halve the rate of such a link.

**Cost.** A periodic copy that a gateway holds back for an urgent one may be dialled again without need.

**Test.** `tests/store/test_slow_gateway.py`.
