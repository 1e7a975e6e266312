// Covers every JavaScript file in the repository. `npm run lint` runs it from the root.
import js from '@eslint/js';
import globals from 'globals';

// These are older than the linter. Take one off the list when you rewrite it, and add none.
const EXEMPT = [
  'clients/web/src/{outbox,worker/links}.js',
  'clients/web/test/{api,deadline,ending,hostile}.test.mjs',
  'internal/proving/browser/pages/{gateway,tap}.js',
];

export default [
  {ignores: [...EXEMPT, 'out/', '**/.harborline/']},
  js.configs.recommended,
  {
    languageOptions: {globals: globals.browser},
    rules: {
      'no-unused-vars': ['error', {argsIgnorePattern: '^_+$', ignoreRestSiblings: true}],
      'no-var': 'error',
      'prefer-const': ['error', {destructuring: 'all'}],
    },
  },
  {files: ['clients/web/src/worker/**'], languageOptions: {globals: globals.worker}},
  {files: ['clients/web/src/worklet.js'], languageOptions: {globals: globals.audioWorklet}},
  // A test runs in Node, and hands functions to a page, where test/harness.mjs has made call and records.
  {files: ['**/*.mjs', 'backend/**'], languageOptions: {globals: {...globals.node, call: 'readonly', records: 'readonly'}}},
];
