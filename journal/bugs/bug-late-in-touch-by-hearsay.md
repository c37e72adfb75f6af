# A laptop behind a peer of 0.3.0 said that it was in touch

- **Found by** a model testing the fleet's view.
- **How it showed.** In a cut-off camp with a publisher, `status` said "in touch" on the peers of 0.3.0, and on those behind them.
- **Cause.** That release passes on only its distance to an anchor, and not what kind of anchor it is.
- **Fix.** A peer that is not in touch tells such a neighbour a distance of at least 8, and no peer takes so great a distance from one as a way to a source. News of peers still travels towards the publisher.
- **Test.** `AlsoBehindAPeerOfAnEarlierReleaseBesideItsOwnPublisher` in `tests/census/touch_test.cpp`.
- **Cost.** In such a camp, news crosses at most 7 hops beyond a peer of 0.3.0, and those peers dial their first contacts more often. A laptop whose only way out is over 8 hops long, and passes such a peer at the far end, says that it is cut off.
- **Left.** A peer of 0.3.0 itself still says that it is in touch. If the publisher runs 0.3.0, it sends the same bearing as headquarters, so nothing can tell them apart: to doubt it would put every upgraded laptop out of touch until headquarters is upgraded. A publisher with no first contacts gives its true distance, since 0.3.0 asks only an anchor to confirm its versions.
