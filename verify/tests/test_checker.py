import gzip
import tempfile
import unittest
from pathlib import Path

from verify.checker import judge
from verify.checker.verdict import Promise
from verify.record import ANY_NODE, NO_REPLY, Json, Op, RecordWriter, encode, load, of_counter
from verify.tests.story import NODES, OTHER, Story, call, done, put, rows, value


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.story = Story()

    def answer(self, name: str, reply: Json, http: int = 200) -> None:
        self.story[name].reply, self.story[name].http = reply, http

    def assert_breaks(self, promise: Promise) -> None:
        self.assertIn(promise, judge(NODES, list(self.story.values())).broken())

    def test_a_correct_record_exercises_every_promise_and_breaks_none(self) -> None:
        verdict = judge(NODES, list(self.story.values()))
        self.assertEqual(set(), verdict.broken(), verdict.report())
        self.assertEqual([], verdict.summary()["not_exercised"])

    def test_an_empty_record_does_not_pass(self) -> None:
        self.assertTrue(judge(NODES, []).broken())

    def test_a_record_reads_back_and_an_unknown_format_is_refused(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "record")
            writer = RecordWriter(path, NODES)
            for op in self.story.values():
                writer.add(op)
            writer.close()
            self.assertEqual((NODES, list(self.story.values())), load(path))
            path.write_bytes(gzip.compress(b'{"format": 1}\n'))
            self.assertRaisesRegex(ValueError, "format 1", load, path)

    def test_committed_turns_invalid(self) -> None:
        self.story["old poll"].reply["status"] = "Invalid"
        self.assert_breaks(Promise.COMMITTED_FOR_GOOD)

    def test_two_committed_ids_share_a_sequence_number(self) -> None:
        self.story.poll("fork", "a", "3.9", "Committed")
        self.assert_breaks(Promise.ONE_ORDER)

    def test_a_committed_id_builds_on_an_invalid_one(self) -> None:
        self.story.poll("hole", "a", "2.7", "Invalid")
        self.assert_breaks(Promise.ONE_ORDER)

    def test_a_replica_has_lost_a_committed_write(self) -> None:
        self.answer("last b", value("second", "1.6", "2.9"))
        self.assert_breaks(Promise.REPLICAS_AGREE)

    def test_the_gateway_answers_before_the_commit(self) -> None:
        self.story["gateway again"].reply["status"] = "Pending"
        self.assert_breaks(Promise.GATEWAY_WRITES)

    def test_a_restarted_gateway_pays_again(self) -> None:
        self.answer("gateway again", done("2.40"))
        self.assert_breaks(Promise.GATEWAY_RESEND)

    def test_a_search_misses_a_payment_with_its_reference(self) -> None:
        self.story["search"].reply["result"]["payments"].clear()
        self.assert_breaks(Promise.REFERENCES)

    def test_a_stranger_finds_a_reference(self) -> None:
        self.story["search"].ask["stranger"] = True
        self.assert_breaks(Promise.REFERENCES)

    def test_a_statement_misses_an_entry(self) -> None:
        del self.story["statement"].reply["result"]["entries"][1]
        self.assert_breaks(Promise.STATEMENT)

    def test_a_statement_goes_on_from_an_invalid_transaction(self) -> None:
        self.story["statement"].ask["past"] = "1.7"
        self.assert_breaks(Promise.STATEMENT)

    def test_a_statement_closes_with_another_balance(self) -> None:
        self.story["statement"].reply["result"]["closing"] = {"VFY": 65}
        self.assert_breaks(Promise.STATEMENT)

    def test_a_captured_hold_is_called_released(self) -> None:
        self.story["ended_holds"].reply["result"]["holds"][0]["how"] = "released"
        self.assert_breaks(Promise.ENDED_HOLDS)

    def test_a_trial_misses_who_is_short(self) -> None:
        self.story["check_net"].reply["result"]["short"] = []
        self.assert_breaks(Promise.NETTING_TRIAL)

    def test_credit_is_defunded_a_batch_overdraws_or_a_frozen_bank_pays(self) -> None:
        for name in ("defund credit", "batch", "frozen"):
            self.setUp()
            self.answer(name, done(self.story[name].reply["txid"]))
            self.assert_breaks(Promise.OPERATORS_DAY)

    def test_an_account_beyond_its_credit_passes_on_more_than_it_is_paid(self) -> None:
        self.answer("passes on more", done("2.39"))
        self.assert_breaks(Promise.OPERATORS_DAY)

    def test_an_account_beyond_its_credit_is_refused_a_batch_that_pays_it(self) -> None:
        self.answer("passes on less", done("2.38", decline="insufficient_funds"))
        self.assert_breaks(Promise.OPERATORS_DAY)

    def test_a_funding_is_missing_from_a_balance(self) -> None:
        self.story["day's balances"].reply["result"]["balances"][0]["balance"] = -20
        self.assert_breaks(Promise.OPERATORS_DAY)

    def test_a_cycle_counts_a_funding_as_a_gain(self) -> None:
        self.story["day's cycle"].reply["result"]["positions"] = {"d": {"VFY": -25}}
        self.assert_breaks(Promise.CYCLES)

    def test_a_cycles_statement_misses_an_entry(self) -> None:
        del self.story["day's statement"].reply["result"]["entries"][0]
        self.assert_breaks(Promise.CYCLES)

    def test_a_later_cycle_lists_an_opening_balance_as_an_entry(self) -> None:
        self.story["day's cycle"].reply["result"]["previous_txid"] = "1.1"
        self.assert_breaks(Promise.CYCLES)
        self.list_the_opening()
        self.assertEqual(set(), judge(NODES, list(self.story.values())).broken())

    def test_the_first_cycle_lists_an_opening_balance_as_an_entry(self) -> None:
        self.list_the_opening()
        self.assert_breaks(Promise.CYCLES)

    def list_the_opening(self) -> None:
        statement = self.story["day's statement"].reply["result"]
        statement["entries"].insert(0, {"txid": "2.28", "account": "d/a", "amount": 10})
        statement["opening"] = {"VFY": 0}

    def test_a_hold_never_lapses(self) -> None:
        self.story["lapsed"].reply["result"]["holds"] = []
        self.assert_breaks(Promise.HOLDS_LAPSE)

    def test_a_stranger_is_answered(self) -> None:
        self.answer("prying", {"result": {}})
        self.assert_breaks(Promise.MEMBERS_APART)

    def test_a_member_sees_the_traffic_of_another(self) -> None:
        self.answer("traffic", {"identities": ["m", "o"]})
        self.assert_breaks(Promise.MEMBERS_APART)

    def test_digests_differ(self) -> None:
        self.answer("digest b", {"digest": "other"})
        self.assert_breaks(Promise.REPLICAS_AGREE)

    def test_committed_goes_back_to_pending(self) -> None:
        self.story["old poll"].reply["status"] = "Pending"
        self.assert_breaks(Promise.STATUS_FORWARD)

    def test_invalid_goes_back_to_pending(self) -> None:
        self.story["invalid again"].reply["status"] = "Pending"
        self.assert_breaks(Promise.STATUS_FORWARD)

    def test_pending_is_allowed_if_asked_before_the_final_report_ended(self) -> None:
        self.story["invalid again"].reply["status"] = "Pending"
        self.story["invalid again"].start = self.story["invalid"].start
        self.assertEqual(set(), judge(NODES, list(self.story.values())).broken())

    def test_an_issued_id_is_forgotten(self) -> None:
        self.answer("old poll", {"error": "NOT_FOUND"}, 404)
        self.assert_breaks(Promise.ISSUED_IS_KNOWN)

    def test_a_cut_off_leader_shows_an_invalid_write(self) -> None:
        self.answer("cut-off read", value("doomed", "1.7", "1.7", committed=False))
        self.assert_breaks(Promise.INVALID_GONE)

    def test_a_write_builds_on_an_invalid_one(self) -> None:
        self.answer("retry", done("1.8", "Pending"))
        self.assert_breaks(Promise.INVALID_GONE)

    def test_a_committed_read_is_rolled_back(self) -> None:
        self.story["speculative read"].ask["view"] = "committed"
        self.story["speculative read"].reply["committed"] = True
        self.assert_breaks(Promise.COMMITTED_READS)

    def test_a_linearizable_read_is_stale(self) -> None:
        self.answer("fresh read", value("doomed", "2.8", "2.8"))
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_read_shows_a_value_from_after_its_version(self) -> None:
        self.answer("lagging read", value("second", "1.6", "1.5"))
        self.assert_breaks(Promise.ONE_VERSION)

    def test_a_key_is_wrongly_absent(self) -> None:
        self.answer("lagging read", {"error": "NOT_FOUND", "as_of": "1.5", "committed": True}, 404)
        self.assert_breaks(Promise.ONE_VERSION)

    def test_a_speculative_read_misses_part_of_its_version(self) -> None:
        self.answer("speculative read", value("second", "1.6", "1.7", committed=False))
        self.assert_breaks(Promise.SPECULATIVE_READS)

    def test_a_speculative_read_lacks_a_put_only_if_that_met_a_cancellation(self) -> None:
        met = done("1.10", "Pending", "request_cancelled", duplicate=True)
        self.assertFalse(self.misses_the_put(met, cancelled=True))
        self.assertTrue(self.misses_the_put(met, cancelled=False))
        self.assertTrue(self.misses_the_put(done("1.10", "Pending"), cancelled=True))

    def misses_the_put(self, reply: Json, cancelled: bool) -> bool:
        self.setUp()
        if cancelled:
            self.story.add("unheard", "cancel", "a", {"request_id": "outrun"}, {}, NO_REPLY)
        self.story.add("outrun", "write", "a", put("outrun"), reply)
        self.story["speculative read"].reply["as_of"] = "1.10"
        return Promise.SPECULATIVE_READS in judge(NODES, list(self.story.values())).broken()

    def test_a_read_at_a_version_gets_another(self) -> None:
        self.story["past read"].reply["as_of"] = "1.3"
        self.assert_breaks(Promise.AT_AND_AFTER)

    def test_a_read_after_an_id_misses_it(self) -> None:
        self.answer("read after", value("second", "1.6", "1.6"))
        self.assert_breaks(Promise.AT_AND_AFTER)

    def test_a_client_misses_its_own_write(self) -> None:
        self.answer("own read", value("first", "1.2", "1.5"))
        self.assert_breaks(Promise.OWN_WRITES)

    def test_a_client_silently_steps_back(self) -> None:
        self.answer("told", value("second", "1.6", "2.7"))
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_a_minority_commits(self) -> None:
        self.story["doomed"].reply["status"] = "Committed"
        self.assert_breaks(Promise.NO_MAJORITY)

    def during_the_cut(self, kind: str, node: str, ask: Json, reply: Json) -> Op:
        op = self.story.add(f"{kind} on {node}", kind, node, ask, reply)
        op.start, op.end = self.story["refusal"].start, self.story["refusal"].end
        return op

    def cancel_during_the_cut(self, node: str, txid: str) -> None:
        """A write waits on the cut-off leader until it heals, and is cancelled meanwhile."""
        cancelled = done(txid, decline="request_cancelled") | {"cancelled": True}
        self.during_the_cut("cancel", node, {"request_id": "held"}, cancelled)
        held = self.during_the_cut("write", "a", put("held"), cancelled | {"duplicate": True})
        held.end = self.story["cut"].end + 0.1

    def test_a_minority_commits_a_cancellation(self) -> None:
        self.cancel_during_the_cut("a", "1.8")
        self.assert_breaks(Promise.NO_MAJORITY)

    def test_a_minority_commits_a_cancellation_of_a_request_that_was_never_sent(self) -> None:
        self.cancel_during_the_cut("a", "1.8")
        del self.story["write on a"]
        self.assert_breaks(Promise.NO_MAJORITY)

    def test_a_cut_off_leader_commits_a_cancellation_that_was_sent_to_any_node(self) -> None:
        self.cancel_during_the_cut(ANY_NODE, "1.8")
        self.assert_breaks(Promise.NO_MAJORITY)

    def test_a_cut_off_leader_that_never_gave_its_status_commits_a_cancellation(self) -> None:
        self.cancel_during_the_cut(ANY_NODE, "1.8")
        del self.story["leader"]
        self.assert_breaks(Promise.NO_MAJORITY)

    def test_a_cut_off_leader_commits_a_write_that_was_sent_to_any_node(self) -> None:
        self.during_the_cut("write", ANY_NODE, put("roaming"), done("1.8"))
        self.assert_breaks(Promise.NO_MAJORITY)

    def test_a_new_leader_may_cancel_a_write_that_waits_on_the_cut_off_one(self) -> None:
        self.cancel_during_the_cut(ANY_NODE, "2.40")
        self.assertNotIn(Promise.NO_MAJORITY, judge(NODES, list(self.story.values())).broken())

    def test_a_refused_write_is_seen(self) -> None:
        self.story["speculative read"].reply["value"] = encode("refused")
        self.assert_breaks(Promise.REFUSED_NO_EFFECT)

    def test_a_refused_write_may_meet_a_cancellation_that_is_then_undone(self) -> None:
        pending = done("1.10", "Pending", "request_cancelled", duplicate=True)
        for reply in (pending, {"txid": "1.10", "status": "Invalid", "duplicate": True}):
            self.assertFalse(self.blames_the_refusal(reply, cancelled=True))
            self.assertTrue(self.blames_the_refusal(reply, cancelled=False))

    def test_a_refused_write_runs_beside_a_cancellation_and_is_undone(self) -> None:
        ran = done("1.10", "Pending", duplicate=True)
        self.assertTrue(self.blames_the_refusal(ran, cancelled=True))

    def test_a_resend_may_run_beside_a_cancellation_and_be_read_before_it_is_undone(self) -> None:
        ran = {"txid": "1.10", "status": "Invalid", "duplicate": False}
        self.assertFalse(self.blames_the_refusal(ran, cancelled=True))
        self.story["speculative read"].reply["value"] = encode("refused")
        broken = judge(NODES, list(self.story.values())).broken()
        self.assertNotIn(Promise.REFUSED_NO_EFFECT, broken)

    def blames_the_refusal(self, reply_to_resend: Json, cancelled: bool) -> bool:
        self.setUp()
        ask = self.story["refusal"].ask
        if cancelled:
            self.story.add("unheard", "cancel", "b", {"request_id": ask["id"]}, {}, NO_REPLY)
        self.story.add("resend", "write", "a", ask, reply_to_resend)
        return Promise.REFUSED_NO_EFFECT in judge(NODES, list(self.story.values())).broken()

    def test_a_refused_write_has_a_duplicate(self) -> None:
        ask = self.story["refusal"].ask
        self.story.add("resend", "write", "b", ask, done("2.20", duplicate=True))
        self.assert_breaks(Promise.REFUSED_NO_EFFECT)

    def test_a_transaction_commits_on_a_stale_read(self) -> None:
        self.story["transaction"].ask["args"]["reads"][0]["version"] = "1.6"
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_a_transaction_commits_though_an_absent_key_has_appeared(self) -> None:
        del self.story["transaction"].ask["args"]["reads"][0]["version"]
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_a_transaction_commits_over_a_phantom(self) -> None:
        self.story["transaction"].ask["args"]["reads"] = []
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_an_account_is_overdrawn(self) -> None:
        self.answer("decline", done("1.4"))
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_one_id_names_two_requests(self) -> None:
        self.answer("refusal", done("1.7", "Pending"))
        self.assert_breaks(Promise.UNIQUE_IDS)

    def test_a_duplicate_pays_again(self) -> None:
        self.answer("payment again", done("2.20"))
        self.assert_breaks(Promise.ONCE)

    def test_a_payment_is_recorded_that_no_reply_named(self) -> None:
        self.story["payments"].reply["rows"] += rows("2.18", ("m/n/extra", "2.7"))["rows"]
        self.assert_breaks(Promise.ONCE)

    def test_a_duplicate_turns_a_decline_into_a_payment(self) -> None:
        self.answer("decline again", done("1.4", duplicate=True))
        self.assert_breaks(Promise.DECLINE_STANDS)

    def test_a_request_stays_tied_to_its_invalid_id(self) -> None:
        self.answer("retry", done("1.7", "Invalid", duplicate=True))
        self.assert_breaks(Promise.RETRY_AFTER_INVALID)

    def test_an_id_stays_pending(self) -> None:
        self.answer("refusal", done("3.30", "Pending"))
        self.assert_breaks(Promise.FINALITY)

    def test_an_unknown_write_is_never_resolved(self) -> None:
        self.answer("refusal", {"error": "UNKNOWN", "outcome": "unknown"}, 504)
        self.assert_breaks(Promise.FINALITY)

    def test_a_wiped_node_answers_before_it_has_caught_up(self) -> None:
        self.answer("last a", value("first", "1.2", "1.2"))
        self.assert_breaks(Promise.LOST_DISK)

    def test_half_a_transfer_is_seen(self) -> None:
        self.story["books"].reply["values"][1]["value"] = of_counter(0)
        self.assert_breaks(Promise.MONEY_CONSERVED)

    def test_the_index_has_lost_a_hold(self) -> None:
        self.answer("index", rows("2.9"))
        self.assert_breaks(Promise.INDEX)

    def test_the_feed_skips_a_transaction(self) -> None:
        self.story["feed"].reply["through"] = "2.9"
        self.assert_breaks(Promise.FEED)

    def test_the_feed_has_a_change_that_was_never_made(self) -> None:
        self.story["feed"].reply["transactions"][0]["changes"][0]["key"] = encode(OTHER)
        self.assert_breaks(Promise.FEED)

    def test_the_history_skips_a_change(self) -> None:
        del self.story["history"].reply["changes"][1]
        self.assert_breaks(Promise.HISTORY)

    def test_a_good_request_gets_an_internal_error(self) -> None:
        self.answer("cut-off read", {"not_json": "Internal Server Error"}, 500)
        self.assert_breaks(Promise.CLEAR_ERRORS)

    def test_twins_on_two_nodes_both_pay(self) -> None:
        self.answer("twin b", done("2.20"))
        self.assert_breaks(Promise.RACING_DUPLICATES)

    def test_twins_are_both_called_the_first(self) -> None:
        self.answer("twin b", done("2.10"))
        self.assert_breaks(Promise.RACING_DUPLICATES)

    def test_a_capture_is_ordered_after_the_one_that_closed_its_hold(self) -> None:
        self.answer("capture a", done("2.12"))
        self.answer("capture b", done("2.11"))
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_a_capture_is_declined_for_a_hold_that_its_rival_left_open(self) -> None:
        self.answer("capture b", done("2.12", decline="no_such_hold"))
        self.assert_breaks(Promise.RACING_PROCEDURES)

    def test_two_amendments_of_one_revision_both_succeed(self) -> None:
        self.answer("amend b", done("2.14"))
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_a_procedure_answers_from_a_stale_version(self) -> None:
        self.story["inquiry"].reply["result"]["revision"] = 1
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_a_position_misses_a_payment(self) -> None:
        self.story["position"].reply["result"]["positions"]["VFY"] = 35
        self.assert_breaks(Promise.SERIALIZABLE)

    def test_positions_do_not_match_the_balances(self) -> None:
        self.story["books"].reply["values"][-1]["value"] = of_counter(29)
        self.assert_breaks(Promise.MONEY_CONSERVED)

    def test_two_requests_take_effect_under_one_id(self) -> None:
        self.answer("reuse b", done("2.20"))
        self.assert_breaks(Promise.REUSED_ID)

    def test_a_true_duplicate_is_called_a_reuse(self) -> None:
        self.answer("twin b", self.story["reuse b"].reply, 422)
        self.assert_breaks(Promise.REUSED_ID)

    def test_the_java_client_misses_its_write_in_the_current_view(self) -> None:
        self.answer("java current", value("owner", "2.17", "2.17"))
        self.assert_breaks(Promise.JAVA_OWN_WRITES)

    def test_the_java_client_misses_its_write_in_the_committed_view(self) -> None:
        self.answer("java committed", value("owner", "2.17", "2.17"))
        self.assert_breaks(Promise.JAVA_OWN_WRITES)

    def test_a_read_may_miss_a_write_that_another_thread_has_under_way(self) -> None:
        self.answer("java current", value("owner", "2.17", "2.17"))
        self.story["java current"].start = self.story["java put"].start
        self.assertEqual(set(), judge(NODES, list(self.story.values())).broken())

    def test_a_node_steps_back(self) -> None:
        self.answer("details", rows("2.8", ("m/x", "1.1")))
        self.assert_breaks(Promise.NEVER_BACK)

    def test_a_confirmed_watermark_falls(self) -> None:
        self.story["status again"].reply["committed"] = "2.17"
        self.assert_breaks(Promise.NEVER_BACK)

    def test_an_old_version_shows_a_newer_value(self) -> None:
        self.answer("past read", value("second", "1.6", "1.2"))
        self.assert_breaks(Promise.OLD_VERSIONS)

    def test_a_version_that_every_node_keeps_is_called_too_old(self) -> None:
        self.answer("past read", {"error": "TOO_OLD"}, 410)
        self.assert_breaks(Promise.OLD_VERSIONS)

    def test_a_pinned_version_is_reclaimed(self) -> None:
        self.story["status"].reply["oldest_available"] = "2.9"
        self.answer("past read", {"error": "TOO_OLD"}, 410)
        self.assert_breaks(Promise.PINS)

    def test_a_record_has_other_bytes_on_another_node(self) -> None:
        self.story["holds"].reply["rows"][0]["value"] = encode("patched wrongly")
        self.assert_breaks(Promise.SAME_BYTES)

    def test_the_index_lists_a_hold_under_the_wrong_bank(self) -> None:
        self.story["index"].ask["payee"] = "m/"
        self.assert_breaks(Promise.INDEX)

    def test_the_history_ends_early(self) -> None:
        del self.story["history"].reply["changes"][2]
        self.assert_breaks(Promise.HISTORY)

    def test_the_next_page_of_a_history_would_skip_a_change(self) -> None:
        del self.story["history"].reply["changes"][1:]
        self.story["history"].reply["next"] = "1.5"
        self.assert_breaks(Promise.HISTORY)

    def test_a_look_up_misses_a_committed_request(self) -> None:
        self.answer("look-up", {"error": "NOT_FOUND"}, 404)
        self.assert_breaks(Promise.LOOK_UP)

    def test_a_look_up_gives_the_id_of_another_request(self) -> None:
        self.answer("look-up", done("1.2"))
        self.assert_breaks(Promise.LOOK_UP)

    def test_a_late_cancellation_calls_a_decline_a_payment(self) -> None:
        self.answer("late cancel", done("1.4"))
        self.assert_breaks(Promise.LOOK_UP)

    def test_only_a_long_result_may_be_too_old_to_look_up_or_cancel(self) -> None:
        too_old = ("lookup", {"error": "TOO_OLD", "oldest_available": "3.51"}, 410)
        expired = (
            "cancel",
            {"error": "REQUEST_EXPIRED", "outcome": "refused", "txid": "3.51"},
            422,
        )
        for kind, reply, http in (too_old, expired):
            self.assertEqual(set(), self.broken_by_asking(1100, kind, reply, http))
            self.assertEqual({Promise.LOOK_UP}, self.broken_by_asking(10, kind, reply, http))

    def test_a_long_result_is_too_old_under_no_id_or_anothers(self) -> None:
        for named in ({}, {"oldest_available": "3.50"}):
            reply = {"error": "TOO_OLD"} | named
            self.assertEqual({Promise.LOOK_UP}, self.broken_by_asking(1100, "lookup", reply, 410))

    def test_a_short_result_is_called_too_old_after_an_unanswered_attempt(self) -> None:
        self.broken_by_asking(10, "lookup", {"error": "TOO_OLD", "oldest_available": "3.51"}, 410)
        self.story.add("unheard", "write", "a", self.story["inquiry"].ask, {}, NO_REPLY)
        self.assert_breaks(Promise.LOOK_UP)

    def test_a_look_up_calls_a_long_result_null(self) -> None:
        self.assertEqual({Promise.LOOK_UP}, self.broken_by_asking(1100, "lookup", done("3.51")))

    def broken_by_asking(self, size: int, kind: str, reply: Json, http: int = 200) -> set[Promise]:
        """About a call that only read, and whose result had details of this size."""
        self.setUp()
        change = {"account": "m/x", "details": "x" * size}
        amend = call("amend", "amend", changes=[change])
        self.story.add("amend", "write", "a", amend, done("3.50"))
        funds = {"available": 64, "held": 0, "balance": 64, "revision": 3}
        result = {"result": funds | {"details": change["details"]}}
        inquiry = call("inquiry", "account", account="m/x")
        self.story.add("inquiry", "write", "a", inquiry, done("3.51") | result)
        self.story.add("about it", kind, "a", {"request_id": "inquiry"}, reply, http)
        return judge(NODES, list(self.story.values())).broken()

    def test_a_cancelled_request_runs(self) -> None:
        self.answer("cancelled put", done("2.30"))
        self.assert_breaks(Promise.CANCEL)

    def test_a_request_that_has_run_is_called_cancelled(self) -> None:
        self.answer("late cancel", self.story["cancel"].reply | {"txid": "2.30"})
        self.assert_breaks(Promise.CANCEL)

    def test_an_unanswered_write_without_a_request_id_takes_effect_twice(self) -> None:
        self.story.tally("unknown", 2, "2.26")
        self.assert_breaks(Promise.NO_REQUEST_ID)

    def test_a_committed_write_without_a_request_id_is_lost(self) -> None:
        del self.story["tallies"].reply["rows"][0]
        self.assert_breaks(Promise.NO_REQUEST_ID)

    def test_a_refused_write_without_a_request_id_takes_effect(self) -> None:
        self.answer("unknown", {"error": "UNAVAILABLE", "outcome": "refused"}, 503)
        self.assert_breaks(Promise.NO_REQUEST_ID)

    def test_a_resend_runs_again_once_its_id_is_forgotten(self) -> None:
        self.answer("late resend", done("2.26"))
        self.story.tally("expiring", 2, "2.26")
        self.assert_breaks(Promise.LATE_RESEND)

    def test_a_request_with_an_expired_id_runs(self) -> None:
        self.answer("expired", done("2.26"))
        self.story.tally("expired", 1, "2.26")
        self.assert_breaks(Promise.LATE_RESEND)

    def test_a_fresh_id_is_called_expired(self) -> None:
        self.answer("refusal", self.story["expired"].reply, 422)
        self.assert_breaks(Promise.CLEAR_ERRORS)

    def test_a_handle_says_invalid_of_a_write_that_takes_effect(self) -> None:
        self.story.tally("handle", 1, "2.26")
        self.assert_breaks(Promise.JAVA_HANDLE)

    def test_two_java_transactions_take_the_same_turn(self) -> None:
        self.story["second turn"].reply["turn"] = 0
        self.assert_breaks(Promise.JAVA_TRANSACT)

    def test_the_cursor_misses_a_payment(self) -> None:
        del self.story["cursor"].reply["result"]["payments"][1]
        self.assert_breaks(Promise.PAYMENTS_CURSOR)

    def test_the_cursor_repeats_a_payment(self) -> None:
        self.story["cursor"].reply["result"]["payments"].insert(0, {"txid": "1.3"})
        self.assert_breaks(Promise.PAYMENTS_CURSOR)

    def test_the_feed_names_another_request(self) -> None:
        self.story["feed"].reply["transactions"][0]["request_id"] = "first"
        self.assert_breaks(Promise.FEED_OUTCOMES)

    def test_the_feed_leaves_out_the_request_id_of_a_write_that_was_resent(self) -> None:
        del self.story["feed"].reply["transactions"][0]["request_id"]
        self.assert_breaks(Promise.FEED_OUTCOMES)

    def test_the_feed_calls_a_decline_a_payment(self) -> None:
        self.story["whole feed"].reply["transactions"][0]["outcome"] = done("1.4")
        self.assert_breaks(Promise.FEED_OUTCOMES)

    def test_a_feed_of_all_tables_leaves_out_a_decline(self) -> None:
        self.story["whole feed"].reply["transactions"] = []
        self.assert_breaks(Promise.FEED_OUTCOMES)

    def test_a_backup_misses_a_commit(self) -> None:
        self.story["backup"].reply["as_of"] = "2.26"
        self.assert_breaks(Promise.BACKUP)

    def test_a_cluster_with_mostly_empty_disks_serves(self) -> None:
        self.answer("waiting read", value("java", "2.18", "2.27"))
        self.assert_breaks(Promise.LOST_MAJORITY)

    def test_a_read_fails_for_a_write_that_another_node_took(self) -> None:
        self.answer("cut-off read", self.story["told"].reply, 409)
        self.story["cut-off read"].node = "c"
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_two_other_connections_are_told_of_one_write(self) -> None:
        for name in ("speculative read", "cut-off read"):
            self.answer(name, self.story["told"].reply, 409)
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_one_other_connection_may_be_told_of_a_pending_write(self) -> None:
        self.answer("cut-off read", self.story["told"].reply, 409)
        self.assertEqual(set(), judge(NODES, list(self.story.values())).broken())

    def test_an_old_disk_repeats_a_notice_only_once_and_an_empty_one_never(self) -> None:
        told = self.story["told"]
        self.answer("cut-off read", told.reply, 409)
        self.story.add("again", "read", "a", told.ask, told.reply, 409)
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)
        self.story["wipe"].ask["old_disk"] = ["a"]
        self.assertEqual(set(), judge(NODES, list(self.story.values())).broken())
        self.story.add("a third time", "read", "a", told.ask, told.reply, 409)
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_a_committed_read_fails_for_a_pending_write(self) -> None:
        self.answer("cut-off read", self.story["told"].reply, 409)
        self.story["cut-off read"].ask["view"] = "committed"
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_a_read_fails_for_another_identitys_write(self) -> None:
        tally = self.story["invalid handle"]
        tally.node, tally.reply["status"] = "a", "Pending"
        tally.start, tally.end = self.story["doomed"].start, self.story["doomed"].end
        self.answer("cut-off read", {"error": "ROLLED_BACK", "txid": "1.9"}, 409)
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_another_connection_is_told_of_a_write_that_was_never_pending(self) -> None:
        self.answer("cut-off read", self.story["told"].reply, 409)
        self.story["doomed"].reply["status"] = "Invalid"
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_the_notice_of_a_later_write_excuses_the_loss_of_an_earlier(self) -> None:
        self.story["cut-off read"].connection = 200
        self.story["cut-off read"].ask["after"] = "1.8"
        self.answer("cut-off read", {"error": "ROLLED_BACK", "txid": "1.8"}, 409)
        self.answer("told", value("second", "1.6", "2.7"))
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_a_read_after_an_older_id_silently_steps_back(self) -> None:
        self.answer("told", value("second", "1.6", "2.7"))
        self.story["told"].ask["after"] = "1.2"
        self.assert_breaks(Promise.TOLD_OF_ROLLBACK)

    def test_a_node_with_a_damaged_disk_will_not_start(self) -> None:
        self.story["wipe"].ask["would_not_start"] = ["a"]
        self.assert_breaks(Promise.LOST_DISK)
