from edit import sub
E='vsrlog_format::exp::'
R='crates/vsrlog-core/src/replica/'
sub('crates/vsrlog-format/src/lib.rs','pub mod format;','pub mod exp;\npub mod format;')
sub(R+'replication/prewrites.rs','            && !self.bodies.has_held_items()\n',f'            && !{E}is_on("nopw") && !self.bodies.has_held_items()\n')
w='crates/vsrlog-storage/src/writer.rs'
sub(w,'        encode_body(body, position.block, blocks);',f'        {E}mark("pw0", 0);\n        encode_body(body, position.block, blocks);')
sub(w,'        self.written_bytes += size_of_val(&blocks[1..]) as u64;',f'        {E}mark("pw1", 0);\n        self.written_bytes += size_of_val(&blocks[1..]) as u64;')
sub(w,'        let extents = header.encode_record(entries, blocks);',f'        {E}mark(if entries.is_empty() {{ "seal" }} else {{ "w0" }}, block_count as u64);\n        let extents = header.encode_record(entries, blocks);\n        if !entries.is_empty() {{ {E}mark("w1", 0); }}')
sub(w,'        if entries.is_empty() { Ok(()) } else { self.write_sync_marker() }',f'        if entries.is_empty() {{ Ok(()) }} else {{ {E}mark("w2", 0); let result = self.write_sync_marker(); {E}mark("w3", 0); result }}')
sub(w,'            self.superblock_files.write_copies(&*self.reader.disk, &self.superblock)?;',f'            {E}mark("sb", 0);\n            self.superblock_files.write_copies(&*self.reader.disk, &self.superblock)?;')
f='crates/vsrlog-transport/src/connection/framing.rs'
sub(f,'                    self.partial_message.insert(',f'                    if header.get_body_size() > 200_000 {{ {E}mark("rx0", 0); }}\n                    self.partial_message.insert(')
sub(f,'            let body = Bytes::from(mem::take(body));',f'            if body.len() > 200_000 {{ {E}mark("rx1", 0); }}\n            let body = Bytes::from(mem::take(body));')
sub('crates/vsrlog-transport/src/connection/mod.rs','            let statistics = self.quic.stats();\n            self.ack_delay.handle_sent',f'            if transmit.size > 20_000 {{ {E}mark("tx", transmit.size as u64); }}\n            let statistics = self.quic.stats();\n            self.ack_delay.handle_sent')
r='crates/vsrlog/src/stages/recorder.rs'
sub(r,'        self.record_with(|recording| recording.record_message(message));',f'''        let label = match message.payload {{ Payload::Request(..) => "req", Payload::RequestCopy(..) => "copy", Payload::ForwardedRequest(..) => "fwd", Payload::ForwardedAnnouncement(..) => "ann", Payload::PrepareHeader(..) | Payload::Prepare(..) => "hdr", Payload::PrepareOk(..) => "ok", Payload::Reply(..) => "reply", _ => "" }};
        if !label.is_empty() && !{E}is_on("quiet") {{ {E}mark(label, message.sender.0.into()); }}
        self.record_with(|recording| recording.record_message(message));''')
sub(r,'''replica: &vsrlog_core::Replica) {
''',f'''replica: &vsrlog_core::Replica) {{
        if let Action::Write(WriteCommand {{ operation: WriteOperation::Append {{ .. }}, .. }}) = action {{ {E}mark(if replica.find_primary_progress().is_some() {{ "order" }} else {{ "log" }}, self.replica.0.into()); }}
        if let Action::Execute(ExecutorCommand::Apply(_)) = action {{ {E}mark("commit", 0); }}
''')
sub(r,'''command: &ExecutorCommand) -> StartedWork {
''',f'''command: &ExecutorCommand) -> StartedWork {{
        if let ExecutorCommand::Apply(_) = command {{ {E}mark("apply", 0); }}
''')
sub('crates/vsrlog-harness/src/load/recorder.rs','''            let outcome = result.as''',f'''            if let Some(scheduled) = &scheduled {{ {E}mark("done", (completed - (scheduled.origin + scheduled.intended)).as_micros() as u64); }}
            let outcome = result.as''')
sub('crates/vsrlog-harness/src/load/recorder.rs','        let reply = self.driver.submit_request(request);',f'        {E}mark("submit", 0);\n        let reply = self.driver.submit_request(request);')
sub('crates/vsrlog/src/replica/protocol_runner.rs','        let result = self.host.run_step(events, client_events, &mut PendingSends::default());',f'''        let start = Instant::now();
        let result = self.host.run_step(events, client_events, &mut PendingSends::default());
        if start.elapsed().as_micros() > 1500 {{ {E}mark("x_step", start.elapsed().as_micros() as u64); }}''')
sub(R+'replication/deferred_write.rs','        replica == context.id\n            || copy_recipients',f'        {E}is_on("od") && copy_recipients.iter().chain([context.id]).any(|other| membership.find_zone(other) == zone) || replica == context.id\n            || copy_recipients')
