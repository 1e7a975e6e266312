// A reporter for `node --test` that writes what `go test -v=test2json` does, so that CI follows both in one way. See internal/proving/ci/transcript.go.
import {inspect} from 'node:util';

const MARKER = '\x16';

export default async function* report(events) {
  for await (const {type, data} of events) {
    // Node tells of a file as of a test. It gives that a result only if the file has no tests, or goes wrong outside them.
    const isFile = data.name?.endsWith('.test.mjs'), name = data.name?.replaceAll('\n', ' ').trim();
    const result = how => `${MARKER}--- ${how}: ${name} (${(data.details.duration_ms / 1000).toFixed(2)}s)\n`;
    if (type == 'test:enqueue' && !isFile) yield `${MARKER}=== RUN   ${name}\n`;
    else if (type == 'test:fail') yield `${MARKER}=== NAME  ${name}\n${inspect(data.details.error.cause ?? data.details.error)}\n${result('FAIL')}`;
    else if (type == 'test:pass' && !isFile) yield result(data.skip || data.todo ? 'SKIP' : 'PASS') + (data.skip || data.todo ? `${data.skip || data.todo}\n` : '');
    else if (type == 'test:stdout' || type == 'test:stderr' || type == 'test:diagnostic') yield `${data.message.trimEnd()}\n`;
  }
}
